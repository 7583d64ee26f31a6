package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.Backup;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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

    @Test
    void tradeReportIdHasTheJournalGeneration() {
        fixSettings.add("drop_copy=true");
        fixAccount = "ACCOUNT1";
        startFixCluster();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        logOn(primary, "108=30");
        sendOrder(strategy, venue, CROSSING_PRICE);
        assertThat(peer.expect("AE", "150=F").get(571)).matches("20300107-1-\\d+");
        restoreGroup(backup);

        logOn(standbyA, RESET);

        long generation = group.findPrimary().orElseThrow().getEngine().getJournalGeneration();
        assertThat(peer.expect("AE", "150=F").get(571)).matches("20300107-1-\\d+-" + generation);
    }

    private void restoreGroup(Backup backup) {
        cluster.runFor(Duration.ofMillis(100));
        cluster.getStrategies().forEach(StrategyNode::kill);
        group.replicas().forEach(replica -> replica.restoreBackup(backup));
        group.replicas().forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(5));
        peer = new FixPeer(cluster, FIX_STRATEGY_ID);
    }

    private void confirmRestore() {
        cluster.getOperator().confirmRestore(group.id());
        cluster.runFor(Duration.ofMillis(200));
    }
}
