package com.rakestone.simulation.invariant;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.AllocationConfirmationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.WireFrame;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3 across groups, after every step: a limit's allocations never sum to more than the limit, and once a cut is
 * confirmed, the groups together cannot admit more than the new limit leaves. A group's state is that of the highest
 * index that any of its replicas has ever applied.
 */
final class AllocationSums implements Invariant {
    private record Key(String account, LimitType type, String symbol) {}

    private record GroupState(long appliedIndex, Map<Key, ResultData.Allocation> rows, boolean hasPendingCut) {
        ResultData.@Nullable Allocation findRow(Key key) {
            ResultData.Allocation row = rows.get(key);
            return row != null ? row : rows.get(new Key(key.account(), key.type(), LimitValues.ALL_SYMBOLS));
        }
    }

    private final SimulatedCluster cluster;
    private final Map<Integer, GroupState> statesByGroupId = new TreeMap<>();
    private final Set<Key> changedKeys = new LinkedHashSet<>();

    AllocationSums(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getGroups().forEach(group -> statesByGroupId.put(group.id(), new GroupState(0, Map.of(), false)));
    }

    /** A donor can send a transfer and crash in the same step, before another replica has applied the entry. */
    @Override
    public void onFrameSent(WireFrame frame) {
        if (frame.hasType(WireFrame.Schema.BETWEEN_GROUPS, AllocationEntryDecoder.TEMPLATE_ID)
                || frame.hasType(WireFrame.Schema.BETWEEN_GROUPS, AllocationConfirmationEntryDecoder.TEMPLATE_ID)) {
            GatewayNode sender = (GatewayNode) frame.source();
            captureState(sender.getGroupId(), sender.getEngine());
        }
    }

    @Override
    public void onStep() {
        for (ReplicaGroup group : cluster.getGroups()) {
            for (GatewayNode replica : group.replicas()) {
                if (replica.isRunning()) {
                    captureState(group.id(), replica.getEngine());
                }
            }
        }
        changedKeys.forEach(this::checkSums);
        changedKeys.clear();
    }

    private void captureState(int groupId, Engine engine) {
        GroupState previous = getState(groupId);
        if (engine.getAppliedIndex() <= previous.appliedIndex()) {
            return;
        }
        Map<Key, ResultData.Allocation> rows = new HashMap<>();
        for (ResultData.Allocation row : engine.getAllocations()) {
            Key key = new Key(row.account(), row.type(), row.symbol());
            rows.put(key, row);
            if (previous.hasPendingCut() || !row.equals(previous.rows().get(key))) {
                markChanged(key);
            }
        }
        statesByGroupId.put(
                groupId,
                new GroupState(
                        engine.getAppliedIndex(),
                        rows,
                        engine.getAllocationSummary().hasPendingCut()));
    }

    private void markChanged(Key key) {
        changedKeys.add(key);
        if (key.type().isPerSymbol() && key.symbol().equals(LimitValues.ALL_SYMBOLS)) {
            ClusterOptions.SYMBOLS.forEach(
                    symbol -> changedKeys.add(new Key(key.account(), key.type(), symbol.symbol())));
        }
    }

    private void checkSums(Key key) {
        Map<Integer, ResultData.Allocation> rows = new TreeMap<>();
        statesByGroupId.forEach((groupId, state) -> rows.computeIfAbsent(groupId, id -> state.findRow(key)));
        int homeGroupId = rows.values().iterator().next().homeGroupId();
        ResultData.Allocation home = rows.get(homeGroupId);
        long limit = home == null ? 0 : Math.max(0, home.limit());
        long allocated = 0;
        long usage = 0;
        long admissible = 0;
        for (Map.Entry<Integer, ResultData.Allocation> entry : rows.entrySet()) {
            ResultData.Allocation row = entry.getValue();
            allocated += row.allocation();
            // The other groups cannot know of a bust until the member's overdraft reaches the home group.
            usage += entry.getKey() == homeGroupId ? row.usage() : Math.min(row.usage(), row.allocation());
            admissible += row.isFrozen() ? 0 : Math.max(0, row.allocation() - row.usage());
        }
        boolean canExceedLimit = admissible > 0 && usage + admissible > limit;
        if (allocated > limit || (canExceedLimit && !getState(homeGroupId).hasPendingCut())) {
            throw new AssertionError("ALLOCATION_SUM: the limit " + limit + " is exceeded by " + rows);
        }
    }

    private GroupState getState(int groupId) {
        return Objects.requireNonNull(statesByGroupId.get(groupId));
    }
}
