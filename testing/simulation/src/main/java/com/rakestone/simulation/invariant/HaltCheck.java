package com.rakestone.simulation.invariant;

import com.rakestone.admin.GroupResult;
import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyLog;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A halt holds in whichever group its target is. A kill or cancel-all ends every earlier order, and a venue accepts no
 * order after a direct cancel.
 */
public final class HaltCheck implements Invariant {
    private record Halt(
            HaltTarget target, boolean isKill, JournalIndexes start, JournalIndexes end, long resultTimeNs) {}

    private record OrderKey(int tradingDay, int strategyId, long orderId) {}

    private final Set<OrderKey> massCanceledOrders = new HashSet<>();
    private final SimulatedCluster cluster;
    private final VenueResets resets;
    private final List<Halt> halts = new ArrayList<>();

    /** The halts between their result and the start of their resume. */
    private final List<Halt> confirmedHalts = new ArrayList<>();

    private final Set<HaltTarget> blockedVenues = new HashSet<>();

    HaltCheck(SimulatedCluster cluster, VenueResets resets) {
        this.cluster = cluster;
        this.resets = resets;
    }

    public void recordHalt(HaltTarget target, boolean isKill, List<GroupResult> results) {
        Halt halt = new Halt(target, isKill, addOtherGroups(results), JournalIndexes.NONE, cluster.getTimeNs());
        halts.add(halt);
        confirmedHalts.add(halt);
    }

    public void recordDirectCancel(VenueNode venue) {
        blockedVenues.add(HaltTarget.ofVenue(venue.getId()));
    }

    /** Runs {@code resume}, and ends the halts of {@code target} at its results. */
    public void recordResume(HaltTarget target, Supplier<List<GroupResult>> resume) {
        blockedVenues.remove(target);
        confirmedHalts.removeIf(halt -> halt.target().equals(target));
        JournalIndexes end = addOtherGroups(resume.get());
        halts.replaceAll(halt -> halt.target().equals(target) && halt.end().equals(JournalIndexes.NONE)
                ? new Halt(target, halt.isKill(), halt.start(), end, halt.resultTimeNs())
                : halt);
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType() == LedgerRowType.CANCELED && row.getReason() == Reason.CANCEL_ALL) {
            massCanceledOrders.add(new OrderKey(row.getTradingDay(), row.getStrategyId(), row.getOrderId()));
        }
        if (row.getType() == LedgerRowType.ACCEPTED && blockedVenues.contains(HaltTarget.ofVenue(venue.getId()))) {
            throw new AssertionError(
                    "HALT_IGNORED: " + venue + " accepted " + row.getClientOrderId() + " after a direct cancel");
        }
    }

    @Override
    public void checkSettledState() {
        for (StrategyNode strategy : cluster.getStrategies()) {
            for (StrategyLog log : strategy.getLogs()) {
                log.getEvents().stream()
                        .filter(row -> row.event.type == EventType.ACKED && row.event.sequence != 0)
                        .forEach(row -> log.findRequest(row.event.clientOrderId)
                                .ifPresent(request -> checkAck(log, request, row)));
                cluster.getGroups().forEach(group -> checkOpenOrders(log, group.id()));
            }
        }
    }

    /** A deposed primary may not have applied the halt. The venue has fenced it. */
    void checkSentRequest(GatewayNode gateway, long startTimeNs, int strategyId, long orderId) {
        for (Halt halt : confirmedHalts) {
            long haltIndex = halt.start().indexesByGroupId().getOrDefault(gateway.getGroupId(), Long.MAX_VALUE);
            if (gateway.getEngine().getAppliedIndex() >= haltIndex
                    && startTimeNs >= halt.resultTimeNs()
                    && cluster.getStrategies().stream()
                            .filter(strategy -> strategy.getStrategyId() == strategyId)
                            .flatMap(strategy -> strategy.getLog().findRequest(orderId).stream())
                            .anyMatch(order -> coversOrder(halt, order))) {
                throw new AssertionError(
                        "HALT_IGNORED: " + gateway + " sent a request of order " + orderId + " during " + halt);
            }
        }
    }

    /** A target can move to a group that did not receive the command, so a query marks the time there. */
    private JournalIndexes addOtherGroups(List<GroupResult> results) {
        return JournalIndexes.of(
                results.size() == cluster.getGroups().size()
                        ? results
                        : Stream.concat(
                                        results.stream(),
                                        cluster.getOperator().executeInEveryGroup(new Command.QueryTopology()).stream())
                                .toList());
    }

    private void checkAck(StrategyLog log, TraceRow request, EventRow ack) {
        for (Halt halt : halts) {
            if (halt.start().precedesEvent(ack)
                    && halt.end().followsEvent(ack)
                    && findOrder(log, request)
                            .filter(order -> coversOrder(halt, order))
                            .isPresent()
                    && !isReduction(log, request, ack)) {
                throw new AssertionError("HALT_IGNORED: group " + ack.groupId + " sent " + ack.event + " at index "
                        + ack.event.journalIndex + " during " + halt);
            }
        }
    }

    /** Returns the new order that {@code request} is or replaces. */
    private static Optional<TraceRow> findOrder(StrategyLog log, TraceRow request) {
        return request.action == Action.REPLACE
                ? log.findRequest(request.origClientOrderId).flatMap(target -> findOrder(log, target))
                : Optional.of(request).filter(order -> order.action == Action.NEW);
    }

    /** Returns whether {@code request} only lowers the quantity of the newest version that was valid at {@code ack}. */
    private static boolean isReduction(StrategyLog log, TraceRow request, EventRow ack) {
        List<TraceRow> versions = new ArrayList<>();
        for (Event event : log.getSequencedEvents(ack.groupId)) {
            if (event.sequence < ack.event.sequence && event.type == EventType.ACKED) {
                log.findRequest(event.clientOrderId)
                        .filter(version -> findOrder(log, version).equals(findOrder(log, request)))
                        .ifPresent(versions::add);
            } else if (event.sequence < ack.event.sequence && event.type == EventType.REPLACE_REJECTED) {
                versions.removeIf(version -> version.clientOrderId == event.clientOrderId);
            }
        }
        if (versions.isEmpty()) {
            return false;
        }
        TraceRow newestVersion = versions.get(versions.size() - 1);
        return newestVersion.price == request.price && newestVersion.quantity > request.quantity;
    }

    private void checkOpenOrders(StrategyLog log, int groupId) {
        OrderModel model = new OrderModel(log, groupId, log.getLastSequence(groupId));
        for (OrderModel.Order order : model.getOrders()) {
            if (order.endReason == Reason.CANCEL_ALL && !model.isFollowedByCancelAll(order)) {
                throw new AssertionError(
                        "UNREQUESTED_CANCEL: an earlier cancel-all ended order " + order.request.clientOrderId);
            }
            if (order.endReason == Reason.VENUE_UNSOLICITED
                    && massCanceledOrders.contains(
                            new OrderKey(log.getTradingDay(), order.request.strategyId, order.request.clientOrderId))) {
                throw new AssertionError(
                        "UNREQUESTED_CANCEL: a mass cancel ended order " + order.request.clientOrderId);
            }
            if (order.isOpen()
                    && !resets.containsVenue(order.request.venue, log.getTradingDay())
                    && (model.isFollowedByCancelAll(order) || isKilled(order, groupId))) {
                throw new AssertionError("UNCANCELED_ORDER: order " + order.request.clientOrderId
                        + " is open after a kill or cancel-all, with the reports " + order.reports);
            }
        }
    }

    private boolean isKilled(OrderModel.Order order, int groupId) {
        return halts.stream()
                .anyMatch(halt -> halt.isKill()
                        && !halt.start().precedesEvent(groupId, order.ack)
                        && coversOrder(halt, order.request));
    }

    private boolean coversOrder(Halt halt, TraceRow order) {
        return List.of(
                        HaltTarget.FIRM,
                        HaltTarget.ofAccount(order.account),
                        HaltTarget.ofSymbol(order.symbol),
                        HaltTarget.ofStrategy(order.strategyId),
                        HaltTarget.ofVenue(
                                cluster.getConfiguration().getVenue(order.venue).id()))
                .contains(halt.target());
    }
}
