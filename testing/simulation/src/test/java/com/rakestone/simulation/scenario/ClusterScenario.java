package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.GroupResult;
import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.simulation.invariant.Invariants;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The steps of a scenario on one group, two venues and two strategies. Every invariant is checked throughout. */
abstract class ClusterScenario {
    static final long QUANTITY = 10;
    static final long RESTING_PRICE = ClusterOptions.REFERENCE_PRICE - 50 * ClusterOptions.TICK_SIZE;
    static final long CROSSING_PRICE = ClusterOptions.REFERENCE_PRICE + 50 * ClusterOptions.TICK_SIZE;

    final ClusterOptions options = new ClusterOptions();
    SimulatedCluster cluster;
    Invariants invariants;
    ReplicaGroup group;
    /** The roles are those at the start. */
    GatewayNode primary;

    GatewayNode standbyA;
    GatewayNode standbyB;
    VenueNode venue;
    VenueNode otherVenue;
    StrategyNode strategy;
    StrategyNode otherStrategy;
    private long lastClientOrderId;

    void startCluster(String... venueSwitches) {
        createCluster(venueSwitches);
        invariants = new Invariants(cluster);
        awaitRoles();
    }

    /** Starts without the invariants, which assume that every ledger is complete and every order gets its last report. */
    void startUncheckedCluster(String... venueSwitches) {
        createCluster(venueSwitches);
        awaitRoles();
    }

    private void createCluster(String... venueSwitches) {
        options.builder.venueSwitches(ClusterOptions.WITHOUT_BACKGROUND_ORDERS.withOverrides(List.of(venueSwitches)));
        cluster = new SimulatedCluster(1, options);
    }

    private void awaitRoles() {
        cluster.runUntilSettled();
        group = cluster.getGroup(1);
        primary = group.findPrimary().orElseThrow();
        standbyA = group.listPeers(primary).get(0);
        standbyB = group.listPeers(primary).get(1);
        venue = cluster.getVenues().get(0);
        otherVenue = cluster.getVenues().get(1);
        strategy = cluster.getStrategies().get(0);
        otherStrategy = cluster.getStrategies().get(1);
        lastClientOrderId = 0;
    }

    TraceRow sendOrder() {
        return sendOrder(strategy, venue, RESTING_PRICE);
    }

    TraceRow sendOrder(StrategyNode sender, VenueNode destination, long price) {
        return sendOrder(sender, destination, Side.BUY, price);
    }

    TraceRow sendOrder(StrategyNode sender, VenueNode destination, Side side, long price) {
        TraceRow order = createRequest(Action.NEW, destination.getName());
        order.account = "ACCOUNT" + sender.getStrategyId();
        order.symbol = ClusterOptions.SYMBOLS.get(0).symbol();
        order.side = side;
        order.quantity = QUANTITY;
        order.price = price;
        order.timeInForce = TimeInForce.DAY;
        sender.sendRequest(order);
        return order;
    }

    TraceRow sendCancel(TraceRow order) {
        TraceRow cancel = createRequest(Action.CANCEL, order.venue);
        cancel.origClientOrderId = order.clientOrderId;
        strategy.sendRequest(cancel);
        return cancel;
    }

    /** Sends an order that fills at once in every {@code interval}. */
    void runWithLoad(Duration duration, Duration interval) {
        long endTimeNs = cluster.getTimeNs() + duration.toNanos();
        while (cluster.getTimeNs() < endTimeNs) {
            sendOrder(strategy, venue, CROSSING_PRICE);
            cluster.runFor(interval);
        }
    }

    Event awaitOutcome(TraceRow request) {
        cluster.runUntil(() -> !listEvents(request).isEmpty());
        return listEvents(request).get(0);
    }

    /** Returns the simulated time until the event arrived. */
    Duration awaitEvent(TraceRow request, EventType type) {
        return cluster.runUntil(() -> listEventTypes(request).contains(type));
    }

    List<Event> listEvents(TraceRow request) {
        return cluster.getStrategies().stream()
                .flatMap(node -> node.getLog().getEvents().stream())
                .map(row -> row.event)
                .filter(event -> event.clientOrderId == request.clientOrderId)
                .toList();
    }

    List<EventType> listEventTypes(TraceRow request) {
        return listEvents(request).stream().map(event -> event.type).toList();
    }

    List<MemoryDisk> copyDisks() {
        return group.replicas().stream()
                .map(replica -> replica.getDisk().getFiles().copy())
                .toList();
    }

    /** Starts the stopped replicas on the result of {@link #copyDisks}. */
    void startOnDisks(List<MemoryDisk> copies) {
        for (GatewayNode replica : group.replicas()) {
            replica.getDisk()
                    .getFiles()
                    .rollBackTo(copies.get(replica.getIdentity().replicaId()));
            replica.start();
        }
    }

    GatewayNode awaitTakeover() {
        cluster.runUntil(
                () -> group.findPrimary().filter(node -> !node.equals(primary)).isPresent());
        return group.findPrimary().orElseThrow();
    }

    /** Runs until the end of the step in which a frame of {@code type} is sent to or from {@link #venue}. */
    void awaitVenueFrame(int type) {
        AtomicLong frameCount = countFrames(frame -> frame.hasType(WireFrame.Schema.VENUE, type)
                && List.of(frame.source(), frame.destination()).contains(venue));
        cluster.runUntil(() -> frameCount.get() > 0);
    }

    /** Returns a counter of the matching frames that are sent from now on. */
    AtomicLong countFrames(Predicate<WireFrame> filter) {
        AtomicLong frameCount = new AtomicLong();
        cluster.addListener(new ClusterListener() {
            @Override
            public void onFrameSent(WireFrame frame) {
                frameCount.addAndGet(filter.test(frame) ? 1 : 0);
            }
        });
        return frameCount;
    }

    GroupResult executeCommand(Command command) {
        return cluster.getOperator().executeCommand(group.id(), command);
    }

    long queryWorkingNotional() {
        return executeCommand(new Command.QueryExposure("ACCOUNT1", false))
                .getData(ResultData.Exposures.class)
                .accounts()
                .get(0)
                .workingNotional();
    }

    void assertArrivedOrders(TraceRow... orders) {
        assertThat(listLedgerIds(LedgerRowType.NEW))
                .isEqualTo(Stream.of(orders).map(order -> order.clientOrderId).toList());
    }

    List<Long> listLedgerIds(LedgerRowType type) {
        return venue.listRows(type).stream().map(LedgerRow::getClientOrderId).toList();
    }

    TraceRow createRequest(Action action, String venueName) {
        TraceRow request = new TraceRow();
        request.action = action;
        request.venue = venueName;
        request.clientOrderId = ++lastClientOrderId;
        return request;
    }
}
