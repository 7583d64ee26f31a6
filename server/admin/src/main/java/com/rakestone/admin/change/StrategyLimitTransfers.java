package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Moves the limits of strategies between groups, and the shares of the firm's. */
record StrategyLimitTransfers(GroupRequests requests, GroupStates states) {
    /**
     * Divides the limits of each strategy that a group gains among its planned groups. The lowest limits of any group
     * apply, because a cut can reach only some of them during an interrupted move.
     */
    void divideLimits(Collection<TopologyChange> changes) {
        for (Command.SetScopeLimits command : planCommands(changes)) {
            LimitShares.listServingGroupIds(requests.configuration(), command.target())
                    .forEach(groupId -> requests.executeStep(groupId, command));
        }
    }

    /** Describes a limit that {@link #divideLimits} would divide so that a group denies every order, or halts at the first denial. */
    Optional<String> findZeroShare(Collection<TopologyChange> changes) {
        return planCommands(changes).stream()
                .flatMap(command -> command.shares().entrySet().stream()
                        .filter(shares -> shares.getValue().containsValue(0L)
                                && command.limits().getOrDefault(shares.getKey(), 0L) > 0)
                        .map(shares -> "the " + shares.getKey().getColumnName() + " of strategy "
                                + command.target().id() + " would have the shares " + shares.getValue()
                                + " by group; raise it with 'limits set --strategy', so that none is 0"))
                .findFirst();
    }

    private List<Command.SetScopeLimits> planCommands(Collection<TopologyChange> changes) {
        Set<HaltTarget> gainedTargets = changes.stream()
                .flatMap(change -> change.findGainedTargets().stream())
                .collect(Collectors.toSet());
        Map<HaltTarget, Map<ScopeLimitType, Long>> limitsByTarget = new LinkedHashMap<>();
        states.getGroupIds().stream()
                .flatMap(this::streamStrategyLimits)
                .filter(row -> gainedTargets.contains(row.target()))
                .forEach(row -> row.limits()
                        .forEach((type, limit) -> limitsByTarget
                                .computeIfAbsent(row.target(), target -> createDisabledLimits())
                                .merge(type, limit, Math::min)));
        return limitsByTarget.entrySet().stream()
                .map(entry -> planShares(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** The groups that have shares keep their proportions, and any other group gets their mean as its weight. */
    private Command.SetScopeLimits planShares(HaltTarget strategy, Map<ScopeLimitType, Long> limits) {
        List<Integer> groupIds = LimitShares.listServingGroupIds(requests.configuration(), strategy);
        return LimitShares.createCommand(requests.configuration(), strategy, limits, (type, groupId) -> {
            long meanShare =
                    (long) streamShares(groupIds, strategy, type).average().orElse(0);
            return Math.max(
                    1, streamShares(List.of(groupId), strategy, type).findAny().orElse(meanShare));
        });
    }

    private LongStream streamShares(List<Integer> groupIds, HaltTarget strategy, ScopeLimitType type) {
        return groupIds.stream()
                .flatMap(this::streamStrategyLimits)
                .filter(row -> row.target().equals(strategy) && row.shares().containsKey(type))
                .mapToLong(row -> row.shares().getOrDefault(type, 0L));
    }

    /** Removes the limits of the strategies that have moved to other groups, where later changes are made. */
    void removeMovedLimits(int groupId, Topology planned) {
        Set<HaltTarget> movedTargets = new ControlTransfers(requests, states).findMovedTargets(groupId, planned);
        streamStrategyLimits(groupId)
                .map(ResultData.ScopeLimits::target)
                .filter(movedTargets::contains)
                .forEach(target -> {
                    reassignFreeShares(target);
                    requests.executeStep(groupId, new Command.SetScopeLimits(target, createDisabledLimits()));
                });
    }

    /** Gives the shares of the groups that have lost all of their accounts to the others. */
    void reassignFreeShares() {
        states.streamStates()
                .flatMap(state -> state.scopeLimits().stream())
                .map(ResultData.ScopeLimits::target)
                .distinct()
                .forEach(this::reassignFreeShares);
    }

    /** The planned groups keep their proportions. Does nothing unless each of them has the limits of {@code target}. */
    private void reassignFreeShares(HaltTarget target) {
        boolean isFirm = target.equals(HaltTarget.FIRM);
        // A removed strategy keeps its limits.
        if (!isFirm && requests.configuration().strategies().stream().noneMatch(row -> row.id() == target.id())) {
            return;
        }
        List<Integer> groupIds = isFirm
                ? List.copyOf(states.getGroupIds())
                : LimitShares.listServingGroupIds(requests.configuration(), target);
        Map<Integer, ResultData.ScopeLimits> rowsByGroupId = new TreeMap<>();
        groupIds.forEach(groupId -> states.getState(groupId).scopeLimits().stream()
                .filter(row -> row.target().equals(target))
                .forEach(row -> rowsByGroupId.put(groupId, row)));
        Map<ScopeLimitType, Long> limits = new EnumMap<>(ScopeLimitType.class);
        rowsByGroupId
                .values()
                .forEach(row -> row.limits().forEach((type, limit) -> limits.merge(type, limit, Math::min)));
        ToLongBiFunction<ScopeLimitType, Integer> getShare =
                (type, groupId) -> Optional.ofNullable(rowsByGroupId.get(groupId))
                        .map(row -> row.shares().getOrDefault(type, 0L))
                        .orElse(0L);
        Command.SetScopeLimits command = LimitShares.createCommand(
                requests.configuration(),
                target,
                limits,
                (type, groupId) -> Math.max(1, getShare.applyAsLong(type, groupId)));
        boolean isComplete = command.shares().values().stream()
                .allMatch(shares -> !shares.isEmpty() && rowsByGroupId.keySet().containsAll(shares.keySet()));
        boolean hasRise = command.shares().entrySet().stream()
                .anyMatch(shares -> shares.getValue().entrySet().stream()
                        .anyMatch(share -> share.getValue() > getShare.applyAsLong(shares.getKey(), share.getKey())));
        // Before the planned topologies are in force, another group may still serve the strategy.
        boolean isServedElsewhere = states.getGroupIds().stream()
                .anyMatch(groupId -> !groupIds.contains(groupId)
                        && TopologyChange.findTradableTargets(
                                        states.getState(groupId).topology())
                                .contains(target));
        if (isComplete && hasRise && !isServedElsewhere) {
            rowsByGroupId.keySet().forEach(groupId -> requests.executeStep(groupId, command));
        }
    }

    private Stream<ResultData.ScopeLimits> streamStrategyLimits(int groupId) {
        return states.getState(groupId).scopeLimits().stream()
                .filter(row -> row.target().scope() == HaltScope.STRATEGY);
    }

    private static Map<ScopeLimitType, Long> createDisabledLimits() {
        Map<ScopeLimitType, Long> limits = new EnumMap<>(ScopeLimitType.class);
        ScopeLimitType.ALL.stream()
                .filter(type -> type.isValidFor(HaltScope.STRATEGY))
                .forEach(type -> limits.put(type, LimitType.NONE));
        return limits;
    }
}
