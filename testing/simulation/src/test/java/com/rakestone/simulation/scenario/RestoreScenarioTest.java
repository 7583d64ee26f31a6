package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyClients;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.operator.ConfigurationEdit;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.simulation.procedure.RestoredVenues;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group loses committed history, which is outside the fault model of the invariants. */
class RestoreScenarioTest extends ClusterScenario {
    private static final int FIRST_DAY = ClusterOptions.FIRST_TRADING_DAY;
    private static final long ORDER_NOTIONAL = QUANTITY * ClusterOptions.REFERENCE_PRICE;

    private int instanceCount;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void groupCountsLostFillsFencesIdsAndTradesOnlyAfterConfirmation(boolean usesBackup) {
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        List<MemoryDisk> copies = copyDisks();
        Instance lost = new Instance(ResumePoint.START_OF_DAY);
        lost.submitOrder(1, venue, CROSSING_PRICE);
        lost.submitOrder(2, venue, RESTING_PRICE);
        lost.client.cancelOrder(venue.getName(), 3, 2);
        cluster.runUntil(() -> lost.hasEvent(EventType.CANCELED));
        long filledNotional = getExposure().filledNotional();

        if (usesBackup) {
            restoreGroup(backup);
        } else {
            group.replicas().forEach(GatewayNode::losePower);
            startOnDisks(copies);
        }

        cluster.runUntil(() -> lost.terminationReason != null);
        assertThat(lost.terminationReason).isEqualTo(TerminationReason.INVALID_SEQUENCE);
        Instance next = new Instance(ResumePoint.START_OF_DAY);
        assertThat(next.hasEvent(EventType.FILLED)).isTrue();
        assertThat(getExposure().filledNotional()).isPositive().isEqualTo(filledNotional);
        executeCommand(new Command.Resume(HaltTarget.FIRM));
        assertThat(next.submitOrder(4, venue, RESTING_PRICE).reason).isEqualTo(Reason.HALTED);
        cluster.getOperator().confirmRestore(group.id());
        assertThat(next.submitOrder(3, otherVenue, RESTING_PRICE).type).isEqualTo(EventType.ID_CONFLICT);
        assertThat(next.submitOrder(5, venue, RESTING_PRICE).type).isEqualTo(EventType.ACKED);
        assertThat(getEngine().getTradingDay()).isEqualTo(FIRST_DAY);
        assertThat(getEngine().getSummary().alarms()).isEmpty();
    }

    @Test
    void checkOfOldDisksSurvivesRestartsAndRequestsThatTakeTheLostNumbers() {
        startWithoutStrategies();
        Instance lost = new Instance(ResumePoint.START_OF_DAY);
        lost.submitOrder(1, venue, RESTING_PRICE);
        cluster.runUntilSettled();
        List<MemoryDisk> copies = copyDisks();
        lost.submitOrder(2, venue, CROSSING_PRICE);
        cluster.runUntil(() -> lost.hasEvent(EventType.FILLED));
        cluster.setPartitioned(venue, group.replicas(), true);
        group.replicas().forEach(GatewayNode::losePower);
        startOnDisks(copies);
        cluster.runFor(Duration.ofSeconds(2));
        executeCommand(new Command.Kill(HaltTarget.FIRM));
        group.replicas().forEach(GatewayNode::kill);
        group.replicas().forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(lost.client.isReady()).isFalse();
        assertThat(lost.terminationReason).isNull();

        cluster.setPartitioned(venue, group.replicas(), false);
        cluster.getOperator().confirmRestore(group.id());

        assertThat(getExposure().filledNotional()).isPositive();
        assertThat(new Instance(ResumePoint.START_OF_DAY).submitOrder(2, otherVenue, RESTING_PRICE).type)
                .isEqualTo(EventType.ID_CONFLICT);
    }

    @Test
    void backupContinuesOnTheLostTradingDay() {
        startWithoutStrategies();
        new Instance(ResumePoint.START_OF_DAY).submitOrder(1, otherVenue, RESTING_PRICE);
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
        executeCommand(new Command.OpenDay(FIRST_DAY + 1));
        new Instance(ResumePoint.START_OF_DAY).submitOrder(1, venue, CROSSING_PRICE);
        cluster.runUntilSettled();
        ResultData.AccountExposure exposure = getExposure();

        restoreGroup(backup);
        cluster.runFor(Duration.ofSeconds(2));
        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(FIRST_DAY)))
                .hasMessageContaining("unopened dates");
        GroupRestores.openLostDay(cluster, FIRST_DAY + 1);
        cluster.getOperator().confirmRestore(group.id());

        assertThat(getEngine().getTradingDay()).isEqualTo(FIRST_DAY + 1);
        assertThat(getExposure().filledNotional()).isPositive().isEqualTo(exposure.filledNotional());
        assertThat(getExposure().workingNotional()).isZero();
        assertThat(new Instance(ResumePoint.START_OF_DAY).submitOrder(1, otherVenue, RESTING_PRICE).type)
                .isEqualTo(EventType.ID_CONFLICT);
    }

    @Test
    void resumePointNeedsItsGenerationOnTheRestoredDay() {
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        restoreGroup(backup);
        Instance first = new Instance(ResumePoint.START_OF_DAY);
        first.submitOrder(1, venue, RESTING_PRICE);
        ResumePoint firstPoint = first.client.getResumePoint(group.id());
        assertThat(new Instance(firstPoint).terminationReason).isNull();
        assertThat(new Instance(new ResumePoint(FIRST_DAY, firstPoint.lastSequence())).terminationReason)
                .isEqualTo(TerminationReason.INVALID_SEQUENCE);

        cluster.runFor(Duration.ofSeconds(1));
        restoreGroup(backup);
        new Instance(ResumePoint.START_OF_DAY).submitOrder(1, venue, RESTING_PRICE);

        assertThat(new Instance(firstPoint).terminationReason).isEqualTo(TerminationReason.INVALID_SEQUENCE);
    }

    @Test
    void restoreOfOneReplicaAndALaterRebootStartNoGeneration() {
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        restoreGroup(backup);

        cluster.getOperator().confirmRestore(group.id());
        long generation = getEngine().getJournalGeneration();

        cluster.runFor(Duration.ofSeconds(2));
        standbyB.restoreBackup(backup);
        standbyB.start();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.runUntilSettled();
        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);

        assertThat(new Instance(ResumePoint.START_OF_DAY).submitOrder(1, venue, RESTING_PRICE).type)
                .isEqualTo(EventType.ACKED);
        assertThat(getEngine().getJournalGeneration()).isEqualTo(generation);
    }

    @Test
    void unreachableVenueBlocksTheConfirmationUntilTheOperatorAcceptsIt() {
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        otherVenue.kill();
        restoreGroup(backup);
        cluster.runFor(Duration.ofSeconds(2));

        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(FIRST_DAY)))
                .hasMessageContaining("waits for the fills of session 2 (BRAVO)");
        executeCommand(new Command.AcceptJournal());
        assertThatThrownBy(() -> executeCommand(new Command.ConfirmRestore(FIRST_DAY)))
                .hasMessageContaining("may have working orders at BRAVO");
        executeCommand(new Command.ConfirmCancels(otherVenue.getId()));
        executeCommand(new Command.ConfirmRestore(FIRST_DAY));

        assertThat(new Instance(ResumePoint.START_OF_DAY).submitOrder(1, venue, RESTING_PRICE).type)
                .isEqualTo(EventType.ACKED);
    }

    @Test
    void sessionThatTheBackupLacksIsReplayedOnceItIsConfiguredAgain() {
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        ClusterConfiguration edited =
                ConfigurationEdit.ADD_VENUE.applyTo(cluster.getConfiguration(), cluster.getRandom());
        applyConfiguration(edited);
        cluster.setConfiguration(edited);
        cluster.runUntilSettled();
        new Instance(ResumePoint.START_OF_DAY)
                .submitOrder(1, cluster.getVenues().get(2), CROSSING_PRICE);
        cluster.runUntilSettled();
        long filledNotional = getExposure().filledNotional();

        restoreGroup(backup);
        cluster.runUntilSettled();
        applyConfiguration(edited);
        cluster.getOperator().confirmRestore(group.id());

        assertThat(getExposure().filledNotional()).isPositive().isEqualTo(filledNotional);
        assertThat(new Instance(ResumePoint.START_OF_DAY).submitOrder(1, venue, RESTING_PRICE).type)
                .isEqualTo(EventType.ID_CONFLICT);
        assertThat(getEngine().getSummary().alarms()).isEmpty();
    }

    /** The healthy group has taken most of the limit since the backup, which still shows equal shares. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void sharedLimitHoldsAndTheHealthyGroupKeepsTrading(int lostGroupId) {
        options.builder.layout(Layout.PER_VENUE);
        options.limits = account -> new AccountLimits(account, 4 * ORDER_NOTIONAL, 1000, 1000, 1000, 1000, 1L << 40);
        startWithoutStrategies();
        group = cluster.getGroup(lostGroupId);
        VenueNode lostVenue = cluster.getVenues().get(lostGroupId - 1);
        VenueNode healthyVenue = cluster.getVenues().get(2 - lostGroupId);
        Backup backup = cluster.getOperator().takeBackup(group.replicas().get(0));
        Instance lost = new Instance(ResumePoint.START_OF_DAY);
        for (long id = 1; id <= 3; id++) {
            assertThat(lost.submitOrder(id, healthyVenue, RESTING_PRICE).type).isEqualTo(EventType.ACKED);
        }

        restoreGroup(backup);
        Instance next = new Instance(ResumePoint.START_OF_DAY);
        next.client.cancelOrder(healthyVenue.getName(), 4, 3);
        cluster.runUntil(() -> next.hasEvent(EventType.CANCELED));
        assertThat(next.submitOrder(5, healthyVenue, RESTING_PRICE).type).isEqualTo(EventType.ACKED);
        cluster.getOperator().confirmRestore(lostGroupId);

        assertThat(next.submitOrder(6, lostVenue, RESTING_PRICE).type).isEqualTo(EventType.ACKED);
        assertThat(next.submitOrder(7, lostVenue, RESTING_PRICE).reason).isEqualTo(Reason.NOTIONAL_LIMIT);
    }

    /** The restored member does not know its lost order, which works until the operator has the venue cancel it. */
    @Test
    void unconfirmedMemberKeepsTheAllocationOfItsLostOrder() {
        options.builder
                .layout(Layout.PER_VENUE)
                .fixVenues("BRAVO"::equals, List.of("sequence_reset=never", "mass_cancel_scopes=[]"));
        options.limits = account -> new AccountLimits(account, 2 * ORDER_NOTIONAL, 1000, 1000, 1000, 1000, 1L << 40);
        startWithoutStrategies();
        group = cluster.getGroup(2);
        Backup backup = cluster.getOperator().takeBackup(group.replicas().get(0));
        Instance lost = new Instance(ResumePoint.START_OF_DAY);
        lost.submitOrder(1, otherVenue, RESTING_PRICE);
        cluster.runUntil(() -> lost.hasEvent(EventType.ACCEPTED));

        restoreGroup(backup);
        cluster.runFor(Duration.ofSeconds(3));
        Instance next = new Instance(ResumePoint.START_OF_DAY);
        next.submitOrder(2, venue, RESTING_PRICE);
        assertThat(next.submitOrder(3, venue, RESTING_PRICE).type).isEqualTo(EventType.DENIED);

        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        venues.importStatements(true);
        cluster.getOperator().confirmRestore(2);
        assertThat(next.submitOrder(4, venue, RESTING_PRICE).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void lostFillOfAnAccountThatTheBackupLacksIsBooked() {
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        ClusterConfiguration edited =
                ConfigurationEdit.ADD_STRATEGY.applyTo(cluster.getConfiguration(), cluster.getRandom());
        applyConfiguration(edited);
        cluster.setConfiguration(edited);
        StrategyNode addedStrategy = cluster.getStrategies().get(2);
        String account = edited.strategies().get(2).accounts().get(0);
        executeCommand(new Command.SetLimits(LimitValues.ofAccount(options.limits.apply(account))));
        cluster.runFor(Duration.ofMillis(500));
        TraceRow order = createRequest(Action.NEW, venue.getName());
        order.account = account;
        order.symbol = ClusterOptions.SYMBOLS.get(0).symbol();
        order.side = Side.BUY;
        order.quantity = QUANTITY;
        order.price = CROSSING_PRICE;
        order.timeInForce = TimeInForce.DAY;
        addedStrategy.sendRequest(order);
        awaitEvent(order, EventType.FILLED);
        addedStrategy.kill();
        cluster.runUntilSettled();
        long filledNotional = getEngine().getExposure(account).filledNotional();

        restoreGroup(backup);
        cluster.runUntilSettled();

        assertThat(getEngine().getExposure(account).filledNotional())
                .isPositive()
                .isEqualTo(filledNotional);
    }

    @Test
    void deadVenueOfARetiredSessionDoesNotBlockTheConfirmation() {
        startWithoutStrategies();
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
        Topology base = new GroupCommands(cluster.getConfiguration(), group.id()).buildTopology();
        executeCommand(new Command.ApplyTopology(new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions().subList(0, 1),
                base.routes().stream().filter(route -> route.sessionId() == 1).toList(),
                base.strategies(),
                base.sharing())));
        Backup backup = cluster.getOperator().takeBackup(primary);
        otherVenue.kill();

        restoreGroup(backup);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getOperator().confirmRestore(group.id());

        assertThat(getEngine().getSummary().retiredSessionIds()).containsExactly(2);
        assertThat(getEngine().getSummary().alarms()).map(Alarm::kind).containsExactly(Alarm.Kind.SESSION_DOWN);
    }

    @Test
    void killThatAnotherGroupHasBlocksTheConfirmationUntilItIsRepeated() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startWithoutStrategies();
        Backup backup = cluster.getOperator().takeBackup(standbyA);
        cluster.getOperator().executeInEveryGroup(new Command.Kill(HaltTarget.FIRM));
        restoreGroup(backup);
        cluster.runUntilSettled();
        GroupRequests requests = cluster.getOperator().createRequests(cluster.getConfiguration());

        assertThatThrownBy(() -> new GroupComparison(requests).requireConfirmableRestore())
                .hasMessageContaining("group 1 lacks the kill");
        executeCommand(new Command.Kill(HaltTarget.FIRM));
        new GroupComparison(requests).requireConfirmableRestore();
    }

    private void startWithoutStrategies() {
        startUncheckedCluster();
        cluster.getStrategies().forEach(StrategyNode::kill);
    }

    private void applyConfiguration(ClusterConfiguration edited) {
        Operator operator = cluster.getOperator();
        new ConfigurationChange(operator.createRequests(edited), Set.of())
                .applyChange(operator.createOrigin())
                .forEach(GroupResult::requireDone);
    }

    private void restoreGroup(Backup backup) {
        group.replicas().forEach(replica -> replica.restoreBackup(backup));
        group.replicas().forEach(GatewayNode::start);
    }

    private ResultData.AccountExposure getExposure() {
        return getEngine().getExposure("ACCOUNT1");
    }

    private Engine getEngine() {
        return group.findPrimary().orElseThrow().getEngine();
    }

    /** An instance of strategy 1. Its constructor returns once it is ready or refused. */
    private final class Instance implements ClientListener, ClusterListener {
        final List<Event> events = new ArrayList<>();
        final GatewayClient client;

        @Nullable
        TerminationReason terminationReason;

        Instance(ResumePoint resumePoint) {
            List<GroupRoute> routes = StrategyClients.buildRoutes(cluster.getConfiguration(), 1);
            ClientOptions.Builder builder =
                    ClientOptions.builder(cluster.deriveCredential(new Principal(Role.STRATEGY, 1, 1)), routes);
            routes.forEach(route -> builder.resumeFrom(route.groupId(), resumePoint));
            client = new GatewayClient(
                    builder.build(),
                    this,
                    cluster.getNetwork().createContext("instance-" + ++instanceCount, cluster.getRandom()));
            cluster.addListener(this);
            cluster.runUntil(() -> client.isReady() || terminationReason != null);
        }

        /** Returns the order's answer. */
        Event submitOrder(long clientOrderId, VenueNode destination, long price) {
            int startIndex = events.size();
            client.submitOrder(new NewOrder()
                    .setClientOrderId(clientOrderId)
                    .setVenue(destination.getName())
                    .setAccount("ACCOUNT1")
                    .setSymbol(ClusterOptions.SYMBOLS.get(0).symbol())
                    .setSide(Side.BUY)
                    .setQuantity(QUANTITY)
                    .setPrice(price)
                    .setTimeInForce(TimeInForce.DAY));
            cluster.runUntil(() -> client.getPendingRequestCount() == 0);
            return events.stream()
                    .skip(startIndex)
                    .filter(event -> event.clientOrderId == clientOrderId)
                    .findFirst()
                    .orElseThrow();
        }

        boolean hasEvent(EventType type) {
            return events.stream().anyMatch(event -> event.type == type);
        }

        @Override
        public void onStep() {
            if (terminationReason == null) {
                client.pollAt(cluster.getTimeNs());
            }
        }

        @Override
        public void onEvent(int groupId, Event event) {
            Event copy = new Event();
            copy.copyFrom(event);
            events.add(copy);
        }

        @Override
        public void onTerminated(ClientTerminatedException termination) {
            terminationReason = termination.getReason();
        }
    }
}
