package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Moves the limits of strategies between groups. */
record StrategyLimitTransfers(GroupRequests requests, GroupStates states) {
    /** Gives the group the lowest limits that any group has for the strategies that {@code change} adds to it. Its own count, because a cut can reach it during an interrupted move. */
    void copyLimits(int groupId, TopologyChange change) {
        Set<HaltTarget> gainedTargets = change.findGainedTargets();
        Map<HaltTarget, Map<ScopeLimitType, Long>> limitsByTarget = new LinkedHashMap<>();
        states.getGroupIds().stream()
                .flatMap(this::streamStrategyLimits)
                .filter(row -> gainedTargets.contains(row.target()))
                .forEach(row -> row.limits()
                        .forEach((type, limit) -> limitsByTarget
                                .computeIfAbsent(row.target(), target -> createDisabledLimits())
                                .merge(type, limit, Math::min)));
        limitsByTarget.forEach(
                (target, limits) -> requests.executeStep(groupId, new Command.SetScopeLimits(target, limits)));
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
