package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.admin.status.TradingState;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.simulation.operator.ConfigurationEdit;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Sessions, routes and strategies leave a group after its day has closed. */
class TopologyRemovalScenarioTest extends GroupChangeScenario {
    @Test
    void movedStrategyReadsItsLastFillFromItsFormerGroup() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startCluster("report_latency_us=20000");
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);
        strategy.kill();
        closeDay();
        applyEdit(ConfigurationEdit.MOVE_ACCOUNTS);
        openNextDay();

        strategy.start();

        awaitEvent(order, EventType.FILLED);
    }

    /** A retry would reach a group that does not know its ID, and trade again. */
    @Test
    void dayCannotReopenAfterVenuesHaveExchangedGroups() {
        options.builder.layout(Layout.PER_VENUE);
        startCluster();
        // With a second venue, a group routes its accounts throughout the exchange.
        applyEdit(ConfigurationEdit.ADD_VENUE);
        fillOrder(venue);
        closeDay();
        applyEdit(ConfigurationEdit.MOVE_VENUES);

        assertThat(new DayRoll(createRequests()).reopenDay(createOrigin()).groupResults())
                .allMatch(result -> result.outcome() == Outcome.REFUSED);
    }

    @Test
    void brokenSessionIsRemovedOnlyAfterItsResync() {
        startCluster();
        fillOrder(venue);
        venue.restoreDisk(new MemoryDisk());
        venue.start();
        closeDay();

        assertThatThrownBy(() -> applyEdit(ConfigurationEdit.MOVE_VENUES)).hasMessageContaining("'session resync'");

        executeCommand(new Command.ResyncSessions(venue.getId()));
        cluster.runUntil(() -> primary.getEngine().getSummary().alarms().isEmpty());
        applyEdit(ConfigurationEdit.MOVE_VENUES);
        invariants.settleAndCheck();
    }

    /** The ledger loss resets the session's report sequence to 0, as if it had never had a report. */
    @Test
    void breakOfRetiredSessionEndsAfterAnotherConfigurationChange() {
        startCluster();
        fillOrder(venue);
        closeDay();
        applyEdit(ConfigurationEdit.MOVE_VENUES);
        cluster.runUntilSettled();
        venue.restoreDisk(new MemoryDisk());
        venue.start();
        cluster.runUntil(() -> primary.getEngine().getSummary().alarms().stream()
                .anyMatch(alarm -> alarm.detail().contains("session 1 (ALPHA): VENUE_STATE_LOST")));

        applyEdit(ConfigurationEdit.ADD_STRATEGY);
        executeCommand(new Command.ResyncSessions(venue.getId()));

        cluster.runUntil(() -> primary.getEngine().getSummary().alarms().isEmpty());
        invariants.settleAndCheck();
    }

    /** After the exchange, each group has a retired session at a venue that only the other group trades with. */
    @Test
    void retiredSessionFollowsItsVenueToANewAddress() {
        options.builder.layout(Layout.PER_VENUE);
        startCluster();
        applyEdit(ConfigurationEdit.ADD_VENUE);
        fillOrder(venue);
        closeDay();
        applyEdit(ConfigurationEdit.MOVE_VENUES);
        Address oldAddress =
                cluster.getConfiguration().getVenue(venue.getName()).address();

        applyConfiguration(cluster.getConfiguration()
                .mapAddresses(address -> address.equals(oldAddress) ? Address.ofLoopback(40_000) : address));
        cluster.runFor(Duration.ofSeconds(3));

        invariants.settleAndCheck();
        EngineSummary summary = group.findPrimary().orElseThrow().getEngine().getSummary();
        assertThat(summary.retiredSessionIds()).contains(1);
        assertThat(summary.alarms()).isEmpty();
    }

    @Test
    void sessionIsNotRemovedWhileAColdStartAwaitsIt() {
        startCluster();
        closeDay();
        venue.kill();
        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);
        executeCommand(new Command.QueryTopology());

        assertThatThrownBy(() -> applyEdit(ConfigurationEdit.MOVE_VENUES)).hasMessageContaining("'accept-journal'");

        executeCommand(new Command.AcceptJournal());
        applyEdit(ConfigurationEdit.MOVE_VENUES);
    }

    /** Slow disks keep the removal uncommitted while the primary logs on again. */
    @Test
    void logonDuringTheRemovalOfItsSessionRaisesNoAlarm() {
        startCluster();
        closeDay();
        group.replicas().forEach(replica -> replica.getDisk().setLatency(Duration.ofMillis(20)));
        ClusterListener resetAfterEachLogon = new ClusterListener() {
            private boolean hasLoggedOn = true;

            @Override
            public void onFrameReceived(WireFrame frame) {
                hasLoggedOn |= frame.hasType(WireFrame.Schema.VENUE, VenueLogonAcceptedDecoder.TEMPLATE_ID);
            }

            @Override
            public void onStep() {
                if (hasLoggedOn && cluster.getRandom().nextInt(10) == 0) {
                    hasLoggedOn = false;
                    cluster.resetConnections(primary, venue);
                }
            }
        };
        cluster.addListener(resetAfterEachLogon);
        for (int count = 0; count < 10; count++) {
            applyEdit(ConfigurationEdit.MOVE_VENUES);
        }
        cluster.removeListener(resetAfterEachLogon);

        invariants.checkAlarms();
    }

    /** A venue reports only to a session that is logged on. */
    @Test
    void bustAfterTheRemovalOfItsSessionIsBooked() {
        startUncheckedCluster("bust_probability=1");
        ClusterConfiguration original = cluster.getConfiguration();
        closeDayBeforeBust();
        applyEdit(ConfigurationEdit.MOVE_VENUES);
        venue.setPaused(false);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(venue.listRows(LedgerRowType.BUSTED)).hasSize(1);
        assertThat(queryPosition(1)).isZero();

        applyConfiguration(original);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(primary.getEngine().getSummary().counters().bustCount()).isOne();
        assertThat(queryPosition(1)).isZero();
    }

    @Test
    void deadVenueOfRetiredSessionDelaysNeitherAColdStartNorTheClose() {
        startUncheckedCluster();
        closeDay();
        ClusterConfiguration base = cluster.getConfiguration();
        applyConfiguration(buildConfiguration(base.groups(), base.sessions().subList(0, 1)));
        openNextDay();
        otherVenue.kill();

        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);

        cluster.runUntil(() ->
                getStatus().isEveryNodeUp() && getStatus().reasons().toString().contains("was removed and is down"));
        assertThat(getStatus().state()).isEqualTo(TradingState.DEGRADED);
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
    }

    private void applyEdit(ConfigurationEdit edit) {
        applyConfiguration(edit.applyTo(cluster.getConfiguration(), cluster.getRandom()));
    }

    private void applyConfiguration(ClusterConfiguration edited) {
        new ConfigurationChange(cluster.getOperator().createRequests(edited), Set.of())
                .applyChange(createOrigin())
                .forEach(GroupResult::requireDone);
        cluster.setConfiguration(edited);
    }
}
