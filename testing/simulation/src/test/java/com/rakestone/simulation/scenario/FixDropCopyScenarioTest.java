package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.transport.Principal;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A FIX drop copy of the account of strategy 1. */
class FixDropCopyScenarioTest extends FixClientScenario {
    @BeforeEach
    void configureDropCopy() {
        fixSettings.add("drop_copy=true");
        fixAccount = "ACCOUNT1";
    }

    @Test
    void sessionGetsTheExecutionsOfItsAccountAndCannotTrade() {
        startFixCluster();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        sendOrder(otherStrategy, venue, CROSSING_PRICE);
        cluster.runUntilSettled();
        LedgerRow fill = venue.listRows(LedgerRowType.FILLED).stream()
                .filter(row -> row.getStrategyId() == 1)
                .findFirst()
                .orElseThrow();

        logOn(standbyA, "108=30");

        String fields = "|55=AAA|54=1|32=10|1=ACCOUNT1|75=20300107|37=1-" + order.clientOrderId + "|17="
                + fill.getExecutionId();
        assertThat(peer.expect("AE", "150=F|487=0" + fields).get(60)).startsWith("20300107-14:30");
        venue.bustFill(fill);
        peer.expect("AE", "150=H|487=1" + fields);
        peer.send("D", "11=A|" + RESTING);
        peer.expect("j", "372=D");
        peer.send("q", "11=B|530=7");
        peer.expect("j", "372=q");
        peer.nextNumber = 1;
        sendLogon(primary, "108=30|141=Y");
        assertThat(peer.expect("5", "").get(58)).contains("allow_sequence_reset");
    }

    @Test
    void tradingKeyIsNoPassword() {
        startFixCluster();
        peer.connect(0);
        peer.send(
                "A",
                "98=0|108=30|554="
                        + cluster.deriveCredential(new Principal(Role.STRATEGY, FIX_STRATEGY_ID, 1))
                                .format());
        peer.expectDisconnect();
    }

    @Test
    void everyFillIsCopiedOnceThroughCrashes() {
        startFixCluster();
        FixInitiator client = new FixInitiator(cluster, peer);
        cluster.addListener(client);
        for (int index = 0; index < 6; index++) {
            cluster.runUntil(client::isCaughtUp);
            runWithLoad(Duration.ofMillis(20), Duration.ofNanos(200_000));
            GatewayNode target = index % 2 == 0
                    ? group.replicas().get(client.getReplicaId())
                    : group.findPrimary().orElseThrow();
            target.kill();
            runWithLoad(Duration.ofMillis(200), Duration.ofMillis(5));
            target.start();
            cluster.runUntilSettled();
        }
        cluster.runUntil(client::isCaughtUp);
        cluster.runFor(Duration.ofMillis(200));

        assertThat(client.reports)
                .extracting(report -> Long.valueOf(report.get(17)))
                .hasSizeGreaterThan(500)
                .isEqualTo(venue.listRows(LedgerRowType.FILLED).stream()
                        .map(LedgerRow::getExecutionId)
                        .toList());
    }
}
