package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All three disks are replaced by old copies. That is outside the fault model, so the invariants are detached. {@link
 * RestoreScenarioTest} has the recovery procedure of version 3.
 */
class StaleGroupScenarioTest extends ClusterScenario {
    private static final int NEXT_DAY = ClusterOptions.FIRST_TRADING_DAY + 1;

    private List<MemoryDisk> copies;

    @Test
    void lostIdIsNeitherAckedNorSentAndItsFillIsBooked() {
        copyDisksWithWorkingOrder(Versions.V2);
        TraceRow order = fillOrder();
        restoreCopies();
        order.venue = otherVenue.getName();
        strategy.sendRequest(order);

        assertStrategiesAreNotServed();
        assertThat(otherVenue.listRows(LedgerRowType.NEW)).isEmpty();
        assertThatThrownBy(() -> executeCommand(new Command.AcceptJournal()))
                .hasMessageContaining("proven the journal incomplete");
        resyncVenues();
        closeDay();
        executeCommand(new Command.ReopenDay(ClusterOptions.FIRST_TRADING_DAY));
        assertStrategiesAreNotServed();

        closeDay();
        openDay(NEXT_DAY);
        assertThat(getPosition()).isEqualTo(QUANTITY);
        fillOrder();
    }

    @Test
    void checkSurvivesRestartsAndRequestsThatTakeTheLostNumbers() {
        copyDisksWithWorkingOrder(Versions.V2);
        TraceRow order = fillOrder();
        cluster.setPartitioned(venue, group.replicas(), true);
        restoreCopies();
        strategy.sendRequest(order);
        assertStrategiesAreNotServed();
        executeCommand(new Command.Kill(HaltTarget.FIRM));
        group.replicas().forEach(GatewayNode::kill);
        group.replicas().forEach(GatewayNode::start);
        assertStrategiesAreNotServed();

        cluster.setPartitioned(venue, group.replicas(), false);

        assertStrategiesAreNotServed();
        assertThat(listAlarmKinds()).contains(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void tradingDayOfTheLostHistoryCannotOpenAgain() {
        copyDisksWithWorkingOrder(Versions.V2);
        closeDay();
        openDay(NEXT_DAY);
        fillOrder();
        restoreCopies();
        assertStrategiesAreNotServed();
        resyncVenues();
        closeDay();

        assertThatThrownBy(() -> openDay(NEXT_DAY)).hasMessageContaining("must be after " + NEXT_DAY);

        openDay(NEXT_DAY + 1);
        assertThat(getPosition()).isEqualTo(QUANTITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V2, Versions.V3})
    void operatorAcceptsCurrentJournalWhileVenueIsUnreachable(int version) {
        copyDisksWithWorkingOrder(version);
        cluster.setPartitioned(otherVenue, group.replicas(), true);
        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);
        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(listEvents(order)).isEmpty();

        executeCommand(new Command.AcceptJournal());

        assertThat(awaitOutcome(order).reason).isEqualTo(Reason.ORDER_TOO_OLD);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        group.findPrimary().orElseThrow().kill();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V2, Versions.V3})
    void syncMarkersStopTheGroupBeforeAnElection(int version) {
        copyDisksWithWorkingOrder(version);
        fillOrder();
        restoreCopies(GatewayNode::kill);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(primary.getReplica().getStatus().detail()).contains("older than the sync marker", "force-join");
        assertThat(group.findPrimary()).isEmpty();
    }

    private void copyDisksWithWorkingOrder(int version) {
        options.versions = new VersionRange(Versions.MIN_ACTIVE, version);
        startCluster();
        invariants.detachListeners();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        cluster.runUntilSettled();
        copies = copyDisks();
    }

    private TraceRow fillOrder() {
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.FILLED);
        cluster.runUntilSettled();
        return order;
    }

    private void restoreCopies() {
        restoreCopies(GatewayNode::losePower);
    }

    private void restoreCopies(Consumer<GatewayNode> stopReplica) {
        group.replicas().forEach(stopReplica);
        startOnDisks(copies);
        startStrategies(ClusterOptions.FIRST_TRADING_DAY);
    }

    private void startStrategies(int tradingDay) {
        cluster.getStrategies().forEach(node -> node.startTradingDay(tradingDay));
    }

    private void assertStrategiesAreNotServed() {
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(strategy.getLog().getEvents()).isEmpty();
        assertThat(listAlarmKinds()).contains(Alarm.Kind.HISTORY_IN_DOUBT);
    }

    private void resyncVenues() {
        cluster.getConfiguration().venues().forEach(target -> executeCommand(new Command.ResyncSessions(target.id())));
        cluster.runUntil(() -> !listAlarmKinds().contains(Alarm.Kind.VENUE_BREAK));
    }

    private void closeDay() {
        executeCommand(new Command.CloseDay());
        cluster.runUntil(() -> getPrimaryEngine().getSummary().dayState() == EngineSummary.DayState.CLOSED);
    }

    private void openDay(int tradingDay) {
        executeCommand(new Command.OpenDay(tradingDay));
        startStrategies(tradingDay);
    }

    private long getPosition() {
        return getPrimaryEngine().getExposure("ACCOUNT1").positions().get(0).position();
    }

    private List<Alarm.Kind> listAlarmKinds() {
        return getPrimaryEngine().getSummary().alarms().stream()
                .map(Alarm::kind)
                .toList();
    }

    private Engine getPrimaryEngine() {
        return group.findPrimary().orElseThrow().getEngine();
    }
}
