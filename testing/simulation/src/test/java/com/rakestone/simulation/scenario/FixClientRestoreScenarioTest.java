package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.Backup;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.procedure.RestoredVenues;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A strategy's FIX session after its group was restored from a backup. */
class FixClientRestoreScenarioTest extends FixClientScenario {
    private static final String RESET = "108=30|141=Y";

    @Test
    void resendOfALostOrderDoesNotTradeAgain() {
        startFixCluster();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        logOn(primary, "108=30");
        placeOrder("LOST", CROSSING);
        restoreGroup(backup);
        confirmRestore();
        logOn(standbyA, RESET);
        peer.expect("8", "97=Y|150=F|11=");

        peer.send("D", "97=Y|11=LOST|" + CROSSING);
        assertThat(peer.expect("8", "150=8|103=6|11=LOST").get(58)).startsWith("ID_CONFLICT: a restore");
        peer.send("H", "11=LOST|55=AAA|54=1");
        assertThat(peer.expect("8", "150=I|103=6|11=LOST").get(58)).startsWith("ID_CONFLICT: a restore");

        placeOrder("NEW", RESTING);
        peer.send("D", "97=Y|11=NEW|" + RESTING);
        peer.expect("8", "150=I|39=0|11=NEW");
        peer.send("G", "97=Y|11=LOST2|41=NEW|" + CROSSING);
        assertThat(peer.expect("9", "39=0|11=LOST2").get(58)).startsWith("ID_CONFLICT: a restore");
        assertThat(venue.listRows(LedgerRowType.NEW))
                .filteredOn(row -> row.getStrategyId() == FIX_STRATEGY_ID)
                .hasSize(2);
    }

    @Test
    void logonIsRefusedUntilTheRestoreIsConfirmed() {
        startSession();
        restoreGroup(cluster.getOperator().takeBackup(standbyA));

        for (GatewayNode replica : group.replicas()) {
            peer.nextNumber = 1;
            sendLogon(replica, RESET);
            peer.expectDisconnect();
            assertThat(peer.wasConnected()).isTrue();
        }

        confirmRestore();
        peer.nextNumber = 1;
        logOn(standbyA, RESET);
        placeOrder("NEW", RESTING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void executionsOfALostOrderAndALostReplaceAreRepeatedWithTheirExecIds(boolean hasFixVenue) {
        if (hasFixVenue) {
            options.builder.fixVenues("ALPHA"::equals, List.of());
        }
        startSession();
        placeOrder("KEPT", RESTING);
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        Map<Integer, String> replaceFill = fillByReplace("LOST_REPLACE", "KEPT");
        placeOrder("LOST", CROSSING);
        Map<Integer, String> orderFill = peer.expect("8", "150=F");
        restoreGroup(backup);
        if (hasFixVenue) {
            reconcileFixVenue();
        }
        confirmRestore();

        sendLogon(standbyA, "108=30");
        assertThat(peer.expect("5", "").get(58)).contains("restored");
        peer.nextNumber = 1;
        logOn(standbyB, RESET);
        flushPeer(Duration.ofMillis(100));

        assertThat(peer.messages)
                .filteredOn(report -> "F".equals(report.get(150)))
                .extracting(report -> Stream.of(97, 11, 37, 17, 55, 32, 14)
                        .map(tag -> report.getOrDefault(tag, ""))
                        .toList())
                .containsExactly(
                        List.of("Y", "KEPT", replaceFill.get(37), replaceFill.get(17), "AAA", "10", "10"),
                        List.of("Y", "", orderFill.get(37), orderFill.get(17), "AAA", "10", "10"));
        peer.messages.clear();
        peer.send("H", "11=KEPT|55=AAA|54=1");
        peer.expect("8", "150=I|14=10|151=0");
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(1));
        peer.expect("8", "150=H|39=3|14=0|37=" + orderFill.get(37) + "|19=" + orderFill.get(17));
    }

    @Test
    @ExpectedToFail(value = "nothing links a lost replace to a lost order", withExceptions = AssertionError.class)
    void fillOfALostOrdersLostReplaceKeepsItsExecId() {
        options.builder.fixVenues("ALPHA"::equals, List.of());
        startSession();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        placeOrder("LOST", RESTING);
        Map<Integer, String> fill = fillByReplace("LOST_REPLACE", "LOST");
        restoreGroup(backup);
        reconcileFixVenue();
        confirmRestore();

        logOn(standbyA, RESET);

        peer.expect("8", "150=F|97=Y|527=" + fill.get(527) + "|17=" + fill.get(17));
    }

    @Test
    void repeatedCopyKeepsItsTradeReportId() {
        fixSettings.add("drop_copy=true");
        fixAccount = "ACCOUNT1";
        startFixCluster();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        logOn(primary, "108=30");
        sendOrder(strategy, venue, CROSSING_PRICE);
        String fillId = peer.expect("AE", "150=F|97=").get(571);
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));
        String bustId = peer.expect("AE", "150=H|97=").get(571);
        assertThat(bustId).isNotEqualTo(fillId);
        restoreGroup(backup);

        logOn(standbyA, RESET);

        peer.expect("AE", "150=F|97=Y|571=" + fillId);
        peer.expect("AE", "150=H|97=Y|571=" + bustId);
    }

    private void restoreGroup(Backup backup) {
        cluster.runFor(Duration.ofMillis(100));
        cluster.getStrategies().forEach(StrategyNode::kill);
        group.replicas().forEach(replica -> replica.restoreBackup(backup));
        group.replicas().forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(5));
        peer = new FixPeer(cluster, FIX_STRATEGY_ID);
    }

    private void reconcileFixVenue() {
        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        venues.importStatements(true);
    }

    private void confirmRestore() {
        cluster.getOperator().confirmRestore(group.id());
        cluster.runFor(Duration.ofMillis(200));
    }
}
