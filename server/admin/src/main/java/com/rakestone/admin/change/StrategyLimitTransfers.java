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
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Moves the limits of strategies between groups. */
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
                .forEach(target ->
                        requests.executeStep(groupId, new Command.SetScopeLimits(target, createDisabledLimits())));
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
