package com.rakestone.admin.change;

import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import java.math.BigInteger;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongBiFunction;

/** Divides the limits of the firm or of a strategy into fixed shares for its groups. See journal/strategy-limits.md. */
public final class LimitShares {
    /** Exceeds a failover. A group that is down delays the change of the others by this long. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    private LimitShares() {}

    /** A group that {@code weightsByGroupId} omits has the weight 1. Every weight must be positive. */
    public static Command.SetScopeLimits createCommand(
            ClusterConfiguration configuration,
            HaltTarget target,
            Map<ScopeLimitType, Long> limits,
            Map<Integer, Long> weightsByGroupId) {
        return createCommand(
                configuration, target, limits, (type, groupId) -> weightsByGroupId.getOrDefault(groupId, 1L));
    }

    static Command.SetScopeLimits createCommand(
            ClusterConfiguration configuration,
            HaltTarget target,
            Map<ScopeLimitType, Long> limits,
            ToLongBiFunction<ScopeLimitType, Integer> weightsByTypeAndGroupId) {
        Map<ScopeLimitType, Map<Integer, Long>> shares = new EnumMap<>(ScopeLimitType.class);
        limits.forEach((type, limit) -> {
            if (limit != LimitType.NONE && type.isDivisible()) {
                List<Integer> groupIds = target.equals(HaltTarget.FIRM)
                        ? listEnforcingGroupIds(configuration, type)
                        : listServingGroupIds(configuration, target);
                shares.put(
                        type,
                        divideLimit(limit, groupIds, groupId -> weightsByTypeAndGroupId.applyAsLong(type, groupId)));
            }
        });
        return new Command.SetScopeLimits(target, limits, shares);
    }

    /**
     * Applies only the falling shares of the order rate, if {@code command} also raises one. A group's window must be
     * within its new share before another group uses more, so the caller then waits for one second.
     *
     * @return whether a share was lowered
     */
    public static boolean lowerFallingRateShares(GroupRequests requests, Command.SetScopeLimits command) {
        ScopeLimitType type = ScopeLimitType.MAX_ORDERS_PER_SECOND;
        Map<Integer, Long> newShares = command.shares().getOrDefault(type, Map.of());
        if (newShares.size() < 2) {
            return false;
        }
        GroupStates states = GroupStates.createEmpty(requests.configuration());
        states.readGroups(requests.limitTimeout(QUERY_TIMEOUT), newShares.keySet());
        Map<Integer, Command> cuts = new TreeMap<>();
        boolean hasRise = false;
        for (int groupId : states.getGroupIds()) {
            for (ResultData.ScopeLimits row : states.getState(groupId).scopeLimits()) {
                if (!row.target().equals(command.target()) || !row.shares().containsKey(type)) {
                    continue;
                }
                long oldShare = row.shares().getOrDefault(type, 0L);
                long newShare = newShares.getOrDefault(groupId, 0L);
                hasRise |= newShare > oldShare;
                if (newShare < oldShare) {
                    Map<ScopeLimitType, Long> oldLimit =
                            Map.of(type, row.limits().getOrDefault(type, oldShare));
                    cuts.put(
                            groupId,
                            new Command.SetScopeLimits(
                                    row.target(), oldLimit, Map.of(type, Map.of(groupId, newShare))));
                }
            }
        }
        if (!hasRise || cuts.isEmpty()) {
            return false;
        }
        cuts.forEach(requests::executeStep);
        return true;
    }

    static List<Integer> listServingGroupIds(ClusterConfiguration configuration, HaltTarget strategy) {
        return configuration.groups().stream()
                .map(GroupConfiguration::id)
                .filter(groupId -> new GroupCommands(configuration, groupId).servesTarget(strategy))
                .sorted()
                .toList();
    }

    /** Only its home group counts the open notional of an account that spans groups. */
    private static List<Integer> listEnforcingGroupIds(ClusterConfiguration configuration, ScopeLimitType type) {
        Routes routes = configuration.buildRoutes();
        return configuration.groups().stream()
                .map(GroupConfiguration::id)
                .filter(groupId -> new GroupCommands(configuration, groupId)
                        .buildTopology().routes().stream()
                                .map(Topology.Route::account)
                                .anyMatch(account -> type != ScopeLimitType.MAX_OPEN_NOTIONAL
                                        || routes.getGroupIds(account).get(0).equals(groupId)))
                .sorted()
                .toList();
    }

    /** The shares add up to exactly {@code limit}. */
    private static Map<Integer, Long> divideLimit(
            long limit, List<Integer> groupIds, IntToLongFunction weightsByGroupId) {
        List<BigInteger> weights = groupIds.stream()
                .map(groupId -> BigInteger.valueOf(weightsByGroupId.applyAsLong(groupId)))
                .toList();
        BigInteger remainingWeight = weights.stream().reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger remainder = BigInteger.valueOf(limit);
        Map<Integer, Long> shares = new TreeMap<>();
        for (int index = 0; index < groupIds.size(); index++) {
            BigInteger share = remainder.multiply(weights.get(index)).divide(remainingWeight);
            shares.put(groupIds.get(index), share.longValueExact());
            remainder = remainder.subtract(share);
            remainingWeight = remainingWeight.subtract(weights.get(index));
        }
        return shares;
    }
}
