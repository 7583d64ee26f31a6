package com.rakestone.simulation.invariant;

import com.rakestone.config.Layout;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.ResumingTrader;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What must hold across a restore, which loses committed entries and so suspends the other invariants. */
public final class RestoreCheck implements ClusterListener {
    private final SimulatedCluster cluster;
    private final List<ResumingTrader> traders;
    /** The highest epoch of each unconfirmed group's lost history. Its requests may still be in flight. */
    private final Map<Integer, Long> lostEpochsByGroup = new HashMap<>();

    private @Nullable AllocationSums allocationSums;

    public RestoreCheck(SimulatedCluster cluster, List<ResumingTrader> traders) {
        this.cluster = cluster;
        this.traders = traders;
        cluster.addListener(new VenueArrivals());
        cluster.addListener(this);
    }

    /** Call this before the group's replicas stop. */
    public void onGroupLost(ReplicaGroup group) {
        if (allocationSums != null) {
            cluster.removeListener(allocationSums);
        }
        lostEpochsByGroup.put(group.id(), group.findPrimary().orElseThrow().getPrimaryEpoch());
    }

    /** Call this before the commands. */
    public void onConfirmation() {
        lostEpochsByGroup.clear();
    }

    /** Call this once every restore is confirmed. */
    public void startAllocationCheck() {
        if (cluster.getConfiguration().deriveLayout() == Layout.PER_VENUE) {
            allocationSums = new AllocationSums(cluster);
            cluster.addListener(allocationSums);
        }
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType() == LedgerRowType.NEW
                && row.getEpoch() > lostEpochsByGroup.getOrDefault(getGroupId(row), Long.MAX_VALUE)) {
            throw new AssertionError("UNCONFIRMED_RESTORE: " + venue + " received order " + row.getClientOrderId());
        }
    }

    /** The cluster must be settled, with every venue silent. */
    public void checkSettledState(int tradingDay) {
        traders.forEach(this::compareEvents);
        traders.stream()
                .map(ResumingTrader::getAccount)
                .distinct()
                .forEach(account -> compareExposure(account, tradingDay));
        traders.forEach(trader -> compareFills(trader, tradingDay));
        new NoVenueBreak(cluster).requireNoAlarm(Alarm.Kind.MALFORMED_ENTRY);
    }

    private void compareEvents(ResumingTrader trader) {
        ResumingTrader observer = new ResumingTrader(cluster, trader.getStrategyId(), true);
        cluster.addListener(observer);
        cluster.runUntil(observer::isIdle);
        cluster.removeListener(observer);
        requireEqual(
                "MIXED_HISTORY",
                "the events of strategy " + trader.getStrategyId(),
                observer.getEventsByGroup().toString(),
                trader.getEventsByGroup().toString());
    }

    private void compareFills(ResumingTrader trader, int tradingDay) {
        requireEqual(
                "DROPPED_FILL",
                "the fills of strategy " + trader.getStrategyId(),
                streamExecutions()
                        .filter(row -> row.getType() == LedgerRowType.FILLED
                                && row.getStrategyId() == trader.getStrategyId()
                                && row.getTradingDay() == tradingDay)
                        .map(LedgerRow::getExecutionId)
                        .sorted()
                        .toList(),
                trader.getEventsByGroup().values().stream()
                        .flatMap(List::stream)
                        .filter(event -> event.type == EventType.FILLED && event.reason != Reason.PREVIOUS_DAY)
                        .map(event -> event.executionId)
                        .sorted()
                        .toList());
    }

    private void compareExposure(String account, int tradingDay) {
        long expectedPosition = 0;
        long expectedNotional = 0;
        for (LedgerRow row : streamExecutions().toList()) {
            if (cluster.getConfiguration()
                    .getStrategy(row.getStrategyId())
                    .accounts()
                    .contains(account)) {
                long quantity = row.getType() == LedgerRowType.FILLED ? row.getQuantity() : -row.getQuantity();
                expectedPosition += row.getSide() == Side.BUY ? quantity : -quantity;
                expectedNotional += row.getTradingDay() == tradingDay ? quantity * row.getPrice() : 0;
            }
        }
        List<ResultData.AccountExposure> exposures = cluster.getGroups().stream()
                .map(group -> group.findPrimary().orElseThrow().getEngine())
                .filter(engine -> engine.getExposures().stream()
                        .anyMatch(exposure -> exposure.account().equals(account)))
                .map(engine -> engine.getExposure(account))
                .toList();
        requireEqual(
                "POSITION_MISMATCH",
                "the net position of " + account,
                expectedPosition,
                exposures.stream()
                        .flatMap(exposure -> exposure.positions().stream())
                        .mapToLong(ResultData.PositionExposure::position)
                        .sum());
        requireEqual(
                "POSITION_MISMATCH",
                "the filled notional of " + account,
                expectedNotional,
                exposures.stream()
                        .mapToLong(ResultData.AccountExposure::filledNotional)
                        .sum());
        long grossNotional = expectedNotional
                + exposures.stream()
                        .mapToLong(ResultData.AccountExposure::workingNotional)
                        .sum();
        if (grossNotional > exposures.get(0).maxGrossNotional()) {
            throw new AssertionError("NOTIONAL_LIMIT: " + account + " has " + grossNotional + " in " + exposures);
        }
    }

    private Stream<LedgerRow> streamExecutions() {
        return cluster.getVenues().stream()
                .flatMap(venue -> venue.getRows().stream())
                .filter(row -> row.getSessionId() != 0
                        && (row.getType() == LedgerRowType.FILLED || row.getType() == LedgerRowType.BUSTED));
    }

    private int getGroupId(LedgerRow row) {
        return cluster.getConfiguration().sessions().stream()
                .filter(session -> session.id() == row.getSessionId())
                .findFirst()
                .orElseThrow()
                .group();
    }

    private static void requireEqual(String check, String subject, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError(check + ": " + subject + " should be " + expected + ", but are " + actual);
        }
    }
}
