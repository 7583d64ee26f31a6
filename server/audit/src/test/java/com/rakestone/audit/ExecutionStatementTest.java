package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.reconcile.Break;
import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.ExecutionStatement;
import com.rakestone.audit.reconcile.LedgerFile;
import com.rakestone.audit.reconcile.Reconciliation;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The journal has one fill: execution 2 buys 4 of XYZ, which the venue calls XYZ.N, at 20. */
class ExecutionStatementTest {
    private static final String ORDER_ID = FixOrderId.format(JournalScript.FIRST_DAY, 1, 1);
    private static final String FILL =
            "8=FIX.4.4|9=0|35=8|56=FIRM|11=" + ORDER_ID + "|17=2|150=F|55=XYZ.N|54=1|32=4|31=20.00|58=a|b|10=000|";
    private static final String CSV_HEADER = "execution_id,symbol,side,quantity,price\n";

    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);
    private final ExecutionStatement statement = new ExecutionStatement("ALPHA", Map.of("XYZ", "XYZ.N"));

    @TempDir
    Path directory;

    @BeforeEach
    void tradeOrderChain() {
        venue.tradeOrderChain();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u0001", "|", "^A"})
    void logWithResendAndOtherMessagesMatches(String separator) {
        String resentFix42Fill = FILL.replace("4.4", "4.2").replace("150=F", "43=Y|20=0|150=1");
        String statusReport = FILL.replace("17=2|150=F", "17=0|20=3|150=1");
        String log = "\uFEFFsession log\r\n\r\n09:30:00.001 : " + FILL + "\r\n8=FIX.4.4|9=5|35=0|10=000|"
                + resentFix42Fill + statusReport;

        assertThat(reconcileLog(log.replace("|", separator))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            32=4, 32=5, quantity is 4 in the journal and 5 at the venue
            31=20.00, 31=20.5, price is 20 in the journal and 20.5 at the venue
            54=1, 54=5, side is BUY in the journal and SELL at the venue
            55=XYZ.N, 55=XYZ, symbol is XYZ.N in the journal and XYZ at the venue
            56=FIRM, 1=OTHER, account is =ACCOUNT in the journal and OTHER at the venue
            """)
    void changedFieldIsMismatch(String field, String changedField, String expectedDetail) {
        assertThat(reconcileLog(FILL.replace(field, changedField)))
                .extracting(Break::detail)
                .containsExactly("session 1 execution 2 (FILLED): venue.log line 1: " + expectedDetail);
    }

    @Test
    void fillWithAnotherIdIsMissingOnBothSides() {
        assertThat(reconcileLog(FILL.replace("17=2", "17=X9").replace(ORDER_ID, "MANUAL")))
                .extracting(Break::kind)
                .containsExactly(Kind.REPORT_MISSING_AT_VENUE, Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void correctionThatTheJournalLacksIsABustAndAFill() {
        String correction = FILL.replace("17=2|150=F", "17=C1|19=2|150=G").replace("32=4", "32=3");

        assertThat(reconcileLog(FILL + "\n" + correction))
                .extracting(Break::detail)
                .satisfiesExactly(
                        bust -> assertThat(bust).startsWith("venue.log line 2 (BUSTED)"),
                        fill -> assertThat(fill).contains("line 2 (FILLED)", "quantity 3, price 20"));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            32=4, 32=-4, line 1: tag 32 '-4' is not a positive number
            31=20.00, 31=abc, line 1: tag 31 'abc' is not a decimal
            54=1, 54=9, line 1: tag 54 '9' is not one of
            17=2, 18=2, line 1: tag 17 is missing
            10=000, 1, line 1: the message is incomplete
            8=FIX, 8=XIF, line 1: no FIX message
            """)
    void invalidLogNamesTheLineTagAndValue(String field, String changedField, String expectedMessage) {
        assertThatThrownBy(() -> reconcileLog(FILL.replace(field, changedField)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("venue.log: " + expectedMessage);
    }

    @Test
    void spreadsheetExportMatches() {
        assertThat(reconcileCsv("\uFEFFTrades\r\nTime;Execution ID;Symbol;Side;Quantity;Price;Cl Ord ID\r\n"
                        + "09:30;2;XYZ.N;buy;4;20,00;" + ORDER_ID + "\r\n"))
                .isEmpty();
    }

    @Test
    void repeatedCsvRowIsMissingInTheJournal() {
        assertThat(reconcileCsv(CSV_HEADER + "2,XYZ.N,BUY,4,20\n".repeat(2)))
                .extracting(Break::kind)
                .containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2,XYZ.N,LONG,4,20 | side 'LONG' is not one of
            2,XYZ.N,BUY,-4,20 | quantity '-4' must be positive
            1.0E+12,XYZ.N,BUY,4,20 | execution_id '1.0E+12' was rounded
            """)
    void invalidCsvNamesTheLineColumnAndValue(String row, String expectedMessage) {
        assertThatThrownBy(() -> reconcileCsv(CSV_HEADER + row))
                .hasMessageContaining("executions.csv: line 2: " + expectedMessage);
    }

    @Test
    void ledgerOfAFixVenueIsComparedByExecution() {
        venue.rows.removeIf(row -> !row.getType().isExecution());
        venue.rows.add(
                0, new LedgerRow().setType(LedgerRowType.LOGON, Reason.NONE).setField(LedgerField.SESSION_ID, 1));
        venue.addUnreportedFill(1, 1);

        assertThat(findBreaks(List.of(venue.writeLedger(directory)), List.of()))
                .extracting(Break::kind)
                .containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    private List<Break> reconcileLog(String text) {
        Path file = directory.resolve("venue.log");
        TextFiles.write(file, text);
        return findBreaks(List.of(), List.of(statement.addFixLogs(List.of(file))));
    }

    private List<Break> reconcileCsv(String text) {
        Path file = directory.resolve("executions.csv");
        TextFiles.write(file, text);
        return findBreaks(List.of(), List.of(statement.addCsvFile(file)));
    }

    private List<Break> findBreaks(List<LedgerFile> ledgers, List<ExecutionStatement> statements) {
        return Reconciliation.run(
                        journal.writeJournal(),
                        ledgers,
                        statements,
                        JournalScript.createOptions(TradingDays.ALL, null),
                        name -> true,
                        true)
                .getBreaks();
    }
}
