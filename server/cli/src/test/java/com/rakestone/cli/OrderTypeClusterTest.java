package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import com.rakestone.config.VenueSwitches;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** ALPHA is a QuickFIX/J acceptor that validates FIX 4.4, and BRAVO has the simulated protocol. The band is 90 to 110. */
class OrderTypeClusterTest extends ClusterTestBase {
    private static final String SUBMIT = "order submit --symbol SYM1 --side BUY --quantity 10 --wait 30 ";

    private static final String EXTRA_FIELDS =
            "453=2|448=ANA|447=D|452=11|448=CLIENT7|447=D|452=3|9001=123e4567-e89b-12d3-a456-426614174000";

    /** No background order reaches these. Each has the limit or protection price 110. */
    private static final List<String> WAITING_ORDERS = List.of(
            "--type STOP --stop-price 109",
            "--type STOP --stop-price 109 --unprotected",
            "--type STOP_LIMIT --stop-price 109 --price 110" + EXTRA_FIELDS.replaceAll("^|\\|", " --extra-field "),
            "--peg PRIMARY --peg-offset -1 --price 110",
            "--peg MARKET --peg-offset -1 --price 110 --display-quantity 5");

    private static final List<String> FILLING_ORDERS = List.of(
            "--type MARKET",
            "--type MARKET --unprotected --time-in-force IOC",
            "--type STOP --stop-price 99",
            "--type STOP --stop-price 99 --unprotected",
            "--type STOP_LIMIT --stop-price 99 --price 101",
            "--peg MIDPOINT --price 101",
            "--price 101 --display-quantity 5",
            "--type MARKET --time-in-force AT_THE_OPEN",
            "--price 101 --time-in-force AT_THE_CLOSE");

    private long lastId;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues(
                        "ALPHA"::equals,
                        List.of(
                                "allow_unprotected_orders=true",
                                "order_tags=['453=1', '448=FIRM', '447=D', '452=1']",
                                "extra_tags=[453, 448, 447, 452, 9001]"))
                .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(List.of("fix_fill_attributes=true")))
                .addOverrides(List.of("gateway.watchdog_timeout_ms=3000"));
    }

    @Test
    void eachTypeTradesThroughAFailover() {
        WAITING_ORDERS.forEach(terms -> submitOrder(terms).expectOutput("ACKED", "ACCEPTED"));
        FILLING_ORDERS.forEach(this::submitOrder);
        awaitRoundTripSample("ALPHA");

        failOverPrimary();

        run("order show --strategy 1 --id 1").expectOutput("price=110", "order_type=STOP stop_price=109");
        for (int orderId = 1; orderId <= WAITING_ORDERS.size(); orderId++) {
            run("order replace --strategy 1 --quantity 4 --price 110 --wait 30 --orig-id", orderId, "--id", ++lastId)
                    .expectOutput("REPLACED");
            run("order cancel --strategy 1 --wait 30 --orig-id", orderId, "--id", ++lastId)
                    .expectOutput("CANCELED");
        }
        FILLING_ORDERS.forEach(this::submitOrder);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                run("exposure --account ACCOUNT1 --positions").output())
                        .containsPattern("SYM1 +" + 2 * 10 * FILLING_ORDERS.size() + " "));

        run("events --strategy 1 --after 0 --json")
                .expectOutput("\"liquidity\":\"2\",\"last_market\":\"XSIM\",\"commission\":\"0.003\"");

        run("day close").expectDone();
        run("reconcile").expectDone();
        Path trail = directory.resolve("trail.csv");
        run("audit export --strategy 1 --output", trail).expectDone();
        CommandRun.assertContainsInOrder(
                TextFiles.read(trail),
                ",STOP,109,,,,",
                ",EVENT,ACKED,",
                ",10,110,",
                ",STOP,109,true,,,",
                "," + EXTRA_FIELDS + ",",
                ",MARKET,-1,5",
                ",2,XSIM,0.003,1,",
                ",AT_THE_CLOSE,",
                ",1,XSIM,-0.002,1,");
        openNextDay();
    }

    @Test
    void orderThatCannotBeSentIsRefusedWithTheReason() {
        String submit = SUBMIT + "--strategy 2 --venue BRAVO --type MARKET";
        run(submit, "--unprotected").expectRefusal("INVALID_ORDER", "lacks [UNPROTECTED]");
        run(submit, "--extra-field=9001=a").expectRefusal("tag 9001 is not in the venue's extra_tags");
        run(submit, "--extra-field=448=A").expectErrorLine(ExitCodes.BAD_INPUT, "must have its count");
        run(submit, "--price=100").expectErrorLine(ExitCodes.BAD_INPUT, "--price is not allowed with --type MARKET");
        run(submit, "--stop-price=100").expectErrorLine(ExitCodes.BAD_INPUT, "needs a stop price, and no other");
    }

    private CommandRun submitOrder(String terms) {
        return run(SUBMIT + terms, "--strategy=1", "--venue=ALPHA", "--id=" + ++lastId)
                .expectDone();
    }
}
