package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.protocol.FixOrderId;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strategies 1 and 2 have resting buys of 10 at the FIX venue ALPHA, whose statement has fills that no session has reported. */
class ImportClusterTest extends ClusterTestBase {
    private static final String HEADER = "execution_id,type,cl_ord_id,symbol,side,quantity,price\n";

    private int tradingDay;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues("ALPHA"::equals, List.of());
    }

    @BeforeAll
    void submitOrders() {
        submitRestingOrder(1, 1).expectDone();
        submitRestingOrder(2, 1).expectDone();
        submitRestingOrder(2, 2).expectDone();
        tradingDay = cluster.awaitStatus(status -> status.findPrimary(1).isPresent(), TIMEOUT)
                .streamPrimaryEngines()
                .findFirst()
                .orElseThrow()
                .tradingDay();
    }

    @Test
    void importRepairsWhatReconcileFinds() {
        String id = FixOrderId.format(tradingDay, 1, 1);
        String source = "ALPHA="
                + writeFile(
                        "statement.csv",
                        HEADER
                                + "E1,BUSTED,%1$s,SYM2,BUY,4,95\nE1,FILLED,%1$s,SYM2,BUY,4,95\nE2,FILLED,%1$s,SYM2,BUY,7,94.5\n"
                                        .formatted(id));
        run("reconcile --settle 0 --venue ALPHA --executions", source).expectRefusal("break_count: 3");
        run("executions import", source).expectErrorLine(ExitCodes.BAD_INPUT, "is still working");
        run("order cancel --strategy 1 --id 2 --orig-id 1 --wait 30").expectDone();

        run("executions import --dry-run", source).expectDone().expectOutput("booked_count: 0", "missing_count: 3");
        run("executions import", source).expectDone().expectOutput("booked_count: 3");
        run("executions import", source).expectDone().expectOutput("booked_count: 0", "known_count: 3");

        run("exposure --positions").expectOutput("661.5");
        run("reconcile --settle 0.5 --venue ALPHA --executions", source).expectDone();

        // The log has one more bust, whose message lacks the terms.
        String report = "8=FIX.4.4|35=8|11=" + id + "|55=SYM2|54=1|60=20260108-20:59:58.120|%s|10=000|\n";
        String log = "ALPHA="
                + writeFile(
                        "venue.log",
                        Stream.of(
                                        "150=F|17=E1|32=4|31=95",
                                        "150=H|17=B1|19=E1",
                                        "150=F|17=E2|32=7|31=94.5",
                                        "150=H|17=B2|19=E2")
                                .map(report::formatted)
                                .collect(Collectors.joining()));
        Path missing = directory.resolve("missing.csv");
        run("reconcile --settle 0 --venue ALPHA --fix-log", log, "--write-missing", missing)
                .expectRefusal("written_count: 1");
        assertThat(missing).content().contains("E2,BUSTED," + id + ",,SYM2,BUY,7,94.5,2026-01-08T20:59:58.120Z");
        run("executions import --as-of 2026-01-08T21:00:00Z", missing)
                .expectDone()
                .expectOutput("unsettled_count: 0", "booked_count: 1");
        run("reconcile --settle 0.5 --venue ALPHA --fix-log", log, "--write-missing", directory.resolve("none.csv"))
                .expectOutput("written_count: 0");
    }

    @Test
    void idThatASpreadsheetHasChangedIsNotBookedAgain() {
        importFills("00012345", "1234567890123456").expectDone().expectOutput("booked_count: 2");

        importFills("12345").expectErrorLine(ExitCodes.BAD_INPUT, "only in leading zeros");
        importFills("1234567890123450").expectErrorLine(ExitCodes.BAD_INPUT, "rounded to 15 digits");
        importFills("1234567890123460").expectErrorLine(ExitCodes.BAD_INPUT, "rounded to 15 digits");
        importFills("1234567890123450", "1234567890123456").expectDone().expectOutput("booked_count: 1");
    }

    private CommandRun importFills(String... executionIds) {
        String id = FixOrderId.format(tradingDay, 2, 2);
        return run(
                "executions import",
                writeFile(
                        "fills.csv",
                        Stream.of(executionIds)
                                .map(executionId -> executionId + ",FILLED," + id + ",SYM2,BUY,2,95\n")
                                .collect(Collectors.joining("", HEADER, ""))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            E4,FILLED,%s,SYM2,BUY,x,95      | line 3: quantity 'x'
            E4,FILLED,%s,SYM3,BUY,1,95      | line 3: symbol 'SYM3' differs from its order's 'SYM2'
            E4,FILLED,%s,SYM2,SELL,1,95     | line 3: side 'SELL' differs from its order's 'BUY'
            E3,FILLED,%s,SYM2,BUY,2,95      | line 3: execution_id 'E3' has another quantity or price in line 2
            E4,FILLED,%s,SYM2,BUY,10,95     | line 2: execution_id 'E3' is new, but the new rows of its order add 11
            4.0,FILLED,%s,SYM2,BUY,1,95     | line 3: execution_id '4.0' was reformatted
            E4,FILLED,MANUAL,SYM2,BUY,1,95  | line 3: cl_ord_id 'MANUAL' is not the ClOrdID
            """)
    void fileWithAnInvalidRowBooksNothing(String row, String expectedError) {
        String id = FixOrderId.format(tradingDay, 2, 1);
        String validRows = HEADER + "E3,FILLED," + id + ",SYM2,BUY,1,95\n";

        run("executions import", writeFile("invalid.csv", validRows + row.replace("%s", id)))
                .expectErrorLine(ExitCodes.BAD_INPUT, "invalid.csv: " + expectedError);

        run("executions import --dry-run", writeFile("valid.csv", validRows)).expectOutput("missing_count: 1");
    }
}
