package com.rakestone.admin.change;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongBiFunction;

/** Divides the limits of the firm or of a strategy into fixed shares for its groups. See journal/strategy-limits.md. */
public final class LimitShares {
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
