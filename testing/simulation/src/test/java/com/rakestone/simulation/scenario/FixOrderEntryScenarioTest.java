package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The application messages of a strategy's FIX session. */
class FixOrderEntryScenarioTest extends FixClientScenario {
    @Test
    void orderIsReplacedCanceledAndQueried() {
        startSession();
        placeOrder("A 1", RESTING);
        peer.send("G", "11=A2|41=A 1|55=AAA|54=1|38=20|40=2|44=99.25");
        peer.expect("8", "150=E|39=E|11=A2|41=A 1|38=10|44=99.5");
        peer.expect("8", "150=5|39=0|11=A2|41=A 1|38=20|44=99.25|151=20|14=0|1=ACCOUNT3|55=AAA");
        peer.send("H", "11=A2|790=Q|55=AAA|54=1");
        peer.expect("8", "150=I|39=0|11=A2|790=Q|17=0|151=20");
        peer.send("F", "11=A3|41=A2");
        peer.expect("8", "150=6|39=6|11=A3|41=A2");
        peer.expect("8", "150=4|39=4|11=A3|41=A2|151=0");
        peer.send("F", "11=A4|41=A2");
        peer.expect("9", "11=A4|41=A2|39=4|434=1|102=0");
        peer.send("G", "11=A5|41=OTHER|" + RESTING);
        peer.expect("9", "11=A5|41=OTHER|37=NONE|39=8|434=2|102=1");
        peer.send("H", "11=OTHER|55=AAA|54=2");
        peer.expect("8", "150=I|39=8|103=5|37=NONE|54=2");
    }

    @Test
    void requestsMayFollowTheirOrderAtOnce() {
        startSession();
        peer.send("D", "11=A|" + RESTING);
        peer.send("G", "11=B|41=A|55=AAA|54=1|38=20|40=2|44=99.25");
        peer.send("F", "11=C|41=B");
        peer.send("D", "11=A|" + CROSSING);
        flushPeer(Duration.ofMillis(200));

        assertThat(peer.messages)
                .extracting(message -> message.get(11) + message.getOrDefault(150, "-"))
                .containsSubsequence("AA", "BE", "C6", "A8", "C4");
        assertThat(venue.listRows(LedgerRowType.FILLED)).isEmpty();
    }

    @Test
    void fillAndBustHaveTheirTotals() {
        startSession();
        placeOrder("A", CROSSING);
        Map<Integer, String> fill = peer.expect("8", "150=F|39=2|11=A|32=10|14=10|151=0");
        assertThat(fill.get(6)).isEqualTo(fill.get(31));

        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));

        assertThat(peer.expect("8", "150=H|32=10|14=0|151=0|6=0|19=" + fill.get(17))
                        .get(17))
                .isNotEqualTo(fill.get(17));
    }

    @Test
    void fix42HasItsOwnCodes() {
        fixSettings.add("begin_string='FIX.4.2'");
        startSession();
        placeOrder("A", CROSSING);
        String fillId = peer.expect("8", "20=0|150=2|39=2|32=10").get(17);
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        peer.expect("8", "20=1|19=" + fillId);
        peer.send("H", "11=A|55=AAA|54=1");
        peer.expect("8", "20=3|150=2|39=2");
        peer.send("F", "11=A|41=A");
        peer.expect("9", "102=2|58=ID_CONFLICT");
        peer.send("q", "11=B|530=7");
        peer.expect("j", "372=q|380=3");
        peer.send("D", "11=C|44=1|" + RESTING);
        peer.expect("3", "371=44|373=");
    }

    @Test
    void retryGetsTheOriginalOutcomeAndAConflictIsRefused() {
        options.limits = account -> new AccountLimits(account, 1L << 50, 15, 15, 1_000_000, 1L << 20, 1L << 40);
        startSession();
        placeOrder("A", RESTING);
        peer.send("D", "11=B|" + RESTING);
        Map<Integer, String> denial = peer.expect("8", "150=8|39=8|103=3|11=B|151=0");
        assertThat(denial.get(58)).startsWith("POSITION_LIMIT: ").contains("15");

        peer.send("D", "97=Y|11=A|" + RESTING);
        peer.expect("8", "150=I|39=0|11=A");
        peer.send("D", "11=A|" + RESTING);
        peer.expect("8", "150=8|39=0|103=6|11=A|151=10");
        peer.send("D", "97=Y|11=A|" + CROSSING);
        peer.expect("8", "150=8|39=0|103=6|11=A");
        peer.send("D", "97=Y|11=A|100=BRAVO|" + RESTING);
        peer.expect("8", "150=8|39=0|103=6|11=A");
        peer.send("F", "11=C|41=A");
        peer.expect("8", "150=6");
        peer.expect("8", "150=4");
        peer.send("D", "97=Y|11=B|" + RESTING);
        peer.expect("8", "97=Y|150=8|17=" + denial.get(17) + "|58=" + denial.get(58));
        peer.send("F", "43=Y|122=" + peer.formatTime(0) + "|11=C|41=A");
        peer.expect("8", "150=I|39=4|11=C");

        assertThat(venue.listRows(LedgerRowType.NEW)).hasSize(1);
        assertThat(otherVenue.listRows(LedgerRowType.NEW)).isEmpty();
    }

    @Test
    void orderTypesReachTheVenue() {
        startSession();
        placeOrder("A", "55=AAA|54=5|38=10|40=2|44=100.5|18=6|111=2");
        placeOrder("B", "55=AAA|54=1|38=10|40=4|44=103|99=102");
        placeOrder("C", "55=AAA|54=1|38=10|40=P|18=R|211=-0.5|44=99");
        placeOrder("D", "55=AAA|54=1|38=10|40=1|59=3");
        peer.expect("8", "150=F|11=D|40=1|44=|59=3");
        placeOrder("E", RESTING + "|59=3");
        peer.expect("8", "150=4|11=E|58=IOC_EXPIRED");

        List<LedgerRow> orders = venue.listRows(LedgerRowType.NEW);
        assertThat(orders.get(0).getSide()).isEqualTo(Side.SELL_SHORT);
        assertThat(orders.get(0).getInstructions().formatFields()).containsKey("post_only");
        assertThat(orders.get(0).getInstructions().getDisplayQuantity()).isEqualTo(2);
        assertThat(orders.get(1).getInstructions().getStopPrice()).isEqualTo(1_020_000);
        assertThat(orders.get(2).getInstructions().getPegType()).isEqualTo(PegType.PRIMARY);
        assertThat(orders.get(2).getInstructions().getPegOffset()).isEqualTo(-5000);
        assertThat(orders.get(3).getInstructions().getOrderType()).isEqualTo(OrderType.MARKET);
    }

    @Test
    void amountsHaveTheScaleOfTheirSymbol() {
        options.symbols = List.of(
                new SymbolDefinition("AAA", 108_500, 1, 1, 1000).withTerms(SymbolTerms.ofScale(new Scale(5, 2))));
        startSession();
        placeOrder("A", "55=AAA|54=1|38=0.25|40=2|44=1.08001");
        peer.send("G", "11=B|41=A|55=AAA|54=1|38=0.75|40=2|44=1.08002");
        peer.expect("8", "150=E|38=0.25|44=1.08001");
        peer.expect("8", "150=5|38=0.75|151=0.75|44=1.08002");

        assertThat(venue.listRows(LedgerRowType.NEW).get(0).getPrice()).isEqualTo(108_001);
    }

    @Test
    void termsThatCannotBeHonoredAreRejectedInsteadOfIgnored() {
        startSession();
        List<String> invalidTerms = List.of(
                RESTING + "|59=1",
                RESTING + "|110=5",
                RESTING + "|18=G",
                RESTING + "|100=NOWHERE",
                RESTING + "|111=11",
                RESTING + "|111=-1",
                RESTING + "|111=0",
                RESTING + "|211=1",
                RESTING + "|202=100",
                RESTING + "0001",
                RESTING.replace("38=10", "38=10.5"),
                RESTING.replace("38=10", "38=-1"),
                RESTING.replace("54=1", "54=8"),
                RESTING.replace("40=2", "40=K"),
                RESTING.replace("40=2", "40=P"),
                RESTING.replace("AAA", "A".repeat(25)),
                RESTING.replace("AAA", "UNKNOWN"));
        for (int index = 0; index < invalidTerms.size(); index++) {
            peer.send("D", "11=" + index + "|" + invalidTerms.get(index));
            assertThat(peer.expect("8", "150=8|39=8|11=" + index).get(58)).startsWith("INVALID_ORDER");
        }
        peer.send("D", "11=B|1=ACCOUNT1|" + RESTING);
        assertThat(peer.expect("8", "150=8").get(58)).startsWith("NOT_PERMITTED");
        placeOrder("A", RESTING);
        for (String change :
                List.of(RESTING.replace("54=1", "54=2"), RESTING + "|59=3", RESTING + "|18=6", RESTING + "|1=X")) {
            peer.send("G", "11=" + change.hashCode() + "|41=A|" + change);
            peer.expect("9", "39=0|434=2|102=2|58=INVALID_ORDER: a replace can change only OrderQty and Price");
        }

        assertThat(venue.listRows(LedgerRowType.NEW)).hasSize(1);
        assertThat(venue.listRows(LedgerRowType.REPLACE)).isEmpty();
    }

    @Test
    void massCancelEndsEveryOrder() {
        startSession();
        placeOrder("A", RESTING);
        peer.send("q", "11=M1|530=1|55=BBB");
        peer.expect("r", "11=M1|530=1|531=0|532=0");
        peer.send("q", "11=M2|530=7");
        peer.expect("r", "11=M2|530=7|531=7");
        peer.expect("8", "150=4|11=A|41=|58=CANCEL_ALL");
    }

    @Test
    void replaceOfAnOrderThatEndsUnsentIsAnswered() {
        startSession();
        cluster.setPartitioned(venue, group.replicas(), true);
        cluster.runFor(Duration.ofMillis(400));
        peer.send("D", "11=A|" + RESTING);
        peer.send("G", "11=B|41=A|" + RESTING.replace("38=10", "38=20"));
        peer.send("F", "11=C|41=B");
        peer.expect("8", "150=A");
        peer.expect("8", "150=E");
        peer.expect("8", "150=6");
        cluster.setPartitioned(venue, group.replicas(), false);

        peer.expect("8", "150=4|11=C|41=A");
        peer.expect("9", "11=B|39=4|434=2|102=0");
    }

    @Test
    void orderThatWaitedInTheClientOrTheSocketIsTooOld() {
        startFixCluster();
        logOn(standbyA, "108=30");
        peer.send("D", "43=Y|122=" + peer.formatTime(-5000) + "|11=A|" + RESTING);
        assertThat(peer.expect("8", "150=8|103=8").get(58)).startsWith("ORDER_TOO_OLD");
        peer.send("D", "11=B|" + RESTING);
        cluster.runFor(Duration.ofSeconds(6));
        peer.expect("8", "150=8|103=8|11=B");
        placeOrder("C", RESTING);
    }

    @Test
    void dayEndsWithALogoutAndOldNumbersAreRefused() {
        startSession();
        placeOrder("A", RESTING);
        executeCommand(new Command.CloseDay());
        peer.expect("8", "150=C|39=C|11=A");
        cluster.runUntil(group::isDayClosed);
        cluster.announceTradingDay(ClusterOptions.FIRST_TRADING_DAY + 1);
        executeCommand(new Command.OpenDay(ClusterOptions.FIRST_TRADING_DAY + 1));
        assertThat(peer.expect("5", "34=5").get(58)).contains("trading day has ended");
        peer.expectDisconnect();
        cluster.runFor(Duration.ofMillis(100));

        peer.nextNumber = 101;
        sendLogon(primary, "108=30");
        assertThat(peer.expect("5", "34=1").get(58)).contains("new trading day");
        peer.nextNumber = 1;
        assertThat(logOn(primary, "108=30|141=Y")).containsEntry(34, "1");
        placeOrder("A", RESTING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bustOfAnEarlierDayNamesItsFillAndItsOrder(boolean hasFixVenue) {
        if (hasFixVenue) {
            options.builder.fixVenues("ALPHA"::equals, List.of());
        }
        startSession();
        placeOrder("A", RESTING);
        Map<Integer, String> fill = fillByReplace("A2", "A");
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
        cluster.announceTradingDay(ClusterOptions.FIRST_TRADING_DAY + 1);
        executeCommand(new Command.OpenDay(ClusterOptions.FIRST_TRADING_DAY + 1));
        peer.expect("5", "");
        cluster.runFor(Duration.ofSeconds(1));
        peer.nextNumber = 1;
        logOn(standbyA, "108=30");
        peer.send("D", "11=A|" + RESTING);
        assertThat(peer.expect("8", "150=A").get(37)).isNotEqualTo(fill.get(37));
        peer.expect("8", "150=0");

        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));

        peer.expect("8", "150=H|39=3|11=|55=AAA|32=10|37=" + fill.get(37) + "|19=" + fill.get(17));
    }

    @Test
    void disconnectCancelsTheOrdersIfConfigured() {
        fixSettings.add("cancel_on_disconnect_ms=100");
        startSession();
        placeOrder("A", RESTING);
        peer.close();
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.CANCELED).isEmpty());
        cluster.runFor(Duration.ofMillis(50));

        assertThat(logOn(standbyA, "108=30")).containsEntry(34, "5");
        peer.send("2", "7=4|16=4");
        peer.expect("8", "34=4|43=Y|150=4|58=STRATEGY_DISCONNECTED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"108=30", "108=30|141=Y"})
    void refusedLogonsDoNotRestartTheGracePeriod(String logonFields) {
        fixSettings.add("cancel_on_disconnect_ms=500");
        startSession();
        placeOrder("A", RESTING);
        for (int attempt = 0; attempt < 6; attempt++) {
            peer.close();
            cluster.runFor(Duration.ofMillis(100));
            peer.nextNumber = 1;
            sendLogon(attempt % 2 == 0 ? primary : standbyA, logonFields);
            peer.expect("5", "");
        }
        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);

        peer.close();
        peer.nextNumber = 3;
        logOn(standbyA, "108=30");
        placeOrder("B", RESTING);
        cluster.runFor(Duration.ofMillis(600));
        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);
        peer.close();
        cluster.runUntil(() -> venue.listRows(LedgerRowType.CANCELED).size() == 2);
    }

    @Test
    void revokedKeyEndsTheSession() {
        startSession();
        executeCommand(new Command.RevokeKeys(Role.STRATEGY, FIX_STRATEGY_ID, 2));
        peer.expectDisconnect();
        sendLogon(standbyA, "108=30");
        peer.expectDisconnect();
    }

    @Test
    void fullSessionRefusesEveryOrderAndStillCancelsAndReports() {
        fixSettings.add("max_memory_mib=1");
        startSession();
        placeOrder("FILLED", CROSSING);
        peer.expect("8", "150=F");
        placeOrder("WORKING", RESTING);
        int orderCount = 12_000;
        for (int index = 0; index < orderCount; index++) {
            peer.send("D", "11=" + index + "|" + RESTING + "|59=1");
        }
        cluster.runUntil(() -> {
            peer.poll(true);
            return peer.messages.size() == orderCount || !peer.isOpen();
        });
        assertThat(peer.messages)
                .hasSize(orderCount)
                .allMatch(answer -> "8".equals(answer.get(150)) || "j".equals(answer.get(35)));
        peer.messages.clear();

        String fields = "380=4|372=D|45=" + peer.nextNumber;
        peer.send("D", "11=REFUSED|" + RESTING);
        Map<Integer, String> refusal = peer.expect("j", fields);
        assertThat(refusal.get(58)).startsWith("CAPACITY");
        peer.send("F", "11=UNKNOWN|41=REFUSED");
        peer.expect("j", "372=F");
        peer.send("D", "97=Y|11=WORKING|" + RESTING);
        peer.expect("8", "150=I|39=0");
        logOn(standbyA, "108=30");
        peer.send("2", "7=" + refusal.get(34) + "|16=" + refusal.get(34));
        peer.expect("j", "43=Y|" + fields);
        peer.send("F", "11=CANCEL|41=WORKING");
        peer.expect("8", "150=6");
        peer.expect("8", "150=4");
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        peer.expect("8", "150=H|11=FILLED");
        assertThat(venue.listRows(LedgerRowType.NEW)).hasSize(2);
    }

    @Test
    void floodThatIsNeverReadEndsAtItsMemoryLimitAndDelaysNobody() {
        fixSettings.add("max_memory_mib=1");
        startSession();
        placeOrder("A", RESTING);
        for (int index = 0; index < 24_000; index++) {
            peer.send("D", "11=A|" + RESTING);
        }
        peer.send("D", "11=LAST|" + RESTING);
        cluster.addListener(new ClusterListener() {
            @Override
            public void onStep() {
                peer.poll(false);
            }
        });
        for (int index = 0; index < 10; index++) {
            assertThat(awaitEvent(sendOrder(), EventType.ACCEPTED)).isLessThan(Duration.ofMillis(50));
        }
        cluster.runUntil(() -> !peer.hasUnsentText());
        cluster.runUntil(() -> {
            peer.poll(true);
            return !peer.isOpen();
        });

        assertThat(peer.messages)
                .last()
                .satisfies(logout -> assertThat(logout.get(58)).contains("max_memory_mib"));
        assertThat(venue.listRows(LedgerRowType.NEW))
                .filteredOn(row -> row.getStrategyId() == FIX_STRATEGY_ID)
                .hasSize(1);
    }
}
