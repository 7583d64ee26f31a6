package com.rakestone.simulation.invariant;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.LimitShares;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.ScopeLimitChange;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The limits of the firm and of strategies during a run, in the form that the history checker reads. */
public final class ScopeLimitChanges {
    private final SimulatedCluster cluster;
    private final List<ScopeLimitChange> changes = new ArrayList<>();
    private final List<LimitChange> firmWideChanges =
            new ArrayList<>(List.of(createFirmWideChange(0, 0, LimitType.NONE)));
    private final Map<HaltTarget, Map<ScopeLimitType, Long>> limitsByTarget = new LinkedHashMap<>();
    private final Map<HaltTarget, Command.SetScopeLimits> commandsByStrategy = new LinkedHashMap<>();

    ScopeLimitChanges(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** {@code limits} must have every type of the target's scope. */
    public void changeLimits(HaltTarget target, Map<ScopeLimitType, Long> limits) {
        if (target.equals(HaltTarget.FIRM)) {
            changeFirmLimits(limits);
        } else {
            limitsByTarget.put(target, limits);
            Command.SetScopeLimits command =
                    LimitShares.createCommand(cluster.getConfiguration(), target, limits, Map.of());
            commandsByStrategy.put(target, command);
            recordLimits(target, cluster.getOperator().executeInScope(target, command));
        }
    }

    /** With accounts that span groups, no journal shows the open notional, so the ledgers are checked instead. */
    private void changeFirmLimits(Map<ScopeLimitType, Long> limits) {
        long requestTimeNs = cluster.getTimeNs();
        Command.SetScopeLimits command =
                LimitShares.createCommand(cluster.getConfiguration(), HaltTarget.FIRM, limits, Map.of());
        List<GroupResult> results = cluster.getOperator().executeInScope(HaltTarget.FIRM, command);
        cluster.getOperator().awaitCutConfirmation();
        limitsByTarget.put(HaltTarget.FIRM, limits);
        boolean spansGroups = cluster.getConfiguration().deriveLayout() == Layout.PER_VENUE;
        for (GroupResult result : results) {
            Map<ScopeLimitType, Long> shares = new EnumMap<>(ScopeLimitType.class);
            command.shares().forEach((type, amounts) -> shares.put(type, amounts.getOrDefault(result.groupId(), 0L)));
            if (spansGroups) {
                shares.remove(ScopeLimitType.MAX_OPEN_NOTIONAL);
            }
            changes.add(new ScopeLimitChange(result.groupId(), result.journalIndex(), ScopeLimitChange.FIRM, shares));
        }
        if (spansGroups) {
            long limit = limits.getOrDefault(ScopeLimitType.MAX_OPEN_NOTIONAL, LimitType.NONE);
            firmWideChanges.add(createFirmWideChange(requestTimeNs, cluster.getTimeNs(), limit));
        }
    }

    private static LimitChange createFirmWideChange(long requestTimeNs, long confirmTimeNs, long limit) {
        AccountLimits limits = new AccountLimits(LimitChange.FIRM, Map.of(LimitType.MAX_OPEN_NOTIONAL, limit));
        return new LimitChange(requestTimeNs, confirmTimeNs, 0, new LimitTable(List.of(limits), List.of()));
    }

    List<LimitChange> listFirmWideChanges() {
        return List.copyOf(firmWideChanges);
    }

    /** Repeats the limits of {@code target}, if it is a strategy with any, at the indexes of {@code results}. */
    public List<GroupResult> recordLimits(HaltTarget target, List<GroupResult> results) {
        Command.SetScopeLimits command = commandsByStrategy.get(target);
        if (command == null) {
            return results;
        }
        // A strategy can move to a group that did not receive the command, so a query marks the time there.
        Map<Integer, Long> indexesByGroupId =
                new TreeMap<>(JournalIndexes.of(cluster.getOperator().executeInEveryGroup(new Command.QueryTopology()))
                        .indexesByGroupId());
        indexesByGroupId.putAll(JournalIndexes.of(results).indexesByGroupId());
        indexesByGroupId.forEach((groupId, index) ->
                changes.add(new ScopeLimitChange(groupId, index, target.id(), selectShares(command, groupId))));
        return results;
    }

    /** A group without a share gets the whole limit if the strategy moves there. */
    private static Map<ScopeLimitType, Long> selectShares(Command.SetScopeLimits command, int groupId) {
        Map<ScopeLimitType, Long> shares = new EnumMap<>(command.limits());
        shares.replaceAll(
                (type, limit) -> command.shares().getOrDefault(type, Map.of()).getOrDefault(groupId, limit));
        return shares;
    }

    /** Every group of a target must have its latest limits, also after a move, and their shares must add up to them. */
    public void requireLimitsInForce() {
        limitsByTarget.forEach((target, limits) -> {
            Map<ScopeLimitType, Long> shareSums = new EnumMap<>(ScopeLimitType.class);
            for (GroupResult result : cluster.getOperator().executeInScope(target, new Command.QueryGroupState())) {
                Optional<ResultData.ScopeLimits> targetRow =
                        result.getData(ResultData.GroupState.class).scopeLimits().stream()
                                .filter(row -> row.target().equals(target))
                                .findFirst();
                targetRow.ifPresent(
                        row -> row.shares().forEach((type, share) -> shareSums.merge(type, share, Long::sum)));
                Map<ScopeLimitType, Long> actual =
                        targetRow.map(ResultData.ScopeLimits::limits).orElse(Map.of());
                if (limits.entrySet().stream()
                        .anyMatch(limit ->
                                !limit.getValue().equals(actual.getOrDefault(limit.getKey(), LimitType.NONE)))) {
                    throw new AssertionError("LIMIT_CHANGE_LOST: group " + result.groupId() + " has " + actual + " for "
                            + target + "; expected " + limits);
                }
            }
            shareSums.forEach((type, sum) -> {
                if (type.isDivisible() && !sum.equals(limits.get(type))) {
                    throw new AssertionError("LIMIT_CHANGE_LOST: the shares of " + target + " add up to " + shareSums
                            + "; expected " + limits);
                }
            });
        });
    }

    public List<HaltTarget> listTargets() {
        return List.copyOf(limitsByTarget.keySet());
    }

    /** Omits the types that the history cannot check. */
    List<ScopeLimitChange> listChanges(Predicate<ScopeLimitType> isCheckable) {
        return changes.stream()
                .map(change -> new ScopeLimitChange(
                        change.groupId(),
                        change.journalIndex(),
                        change.strategyId(),
                        change.limits().entrySet().stream()
                                .filter(limit -> isCheckable.test(limit.getKey()))
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))))
                .toList();
    }
}
