package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Replaces the firm's limits. A group gets an account's rows if its journal or the configuration file gives it the account. */
public final class LimitLoad {
    private LimitLoad() {}

    /**
     * Throws {@link InvalidInputException} if {@code limits} omits an enabled mode. A group whose limits cannot be read
     * keeps them, because before version 4 it would not check that itself.
     */
    public static List<GroupResult> replaceLimits(
            GroupRequests requests, LimitTable limits, boolean isDryRun, CommandOrigin origin) {
        GroupStates states = GroupStates.read(requests);
        Map<Boolean, List<GroupResult>> readsBySuccess =
                requests.queryGroups(states.getGroupIds(), new Command.QueryLimits("")).stream()
                        .collect(Collectors.partitioningBy(result -> result.outcome() == Outcome.DONE));
        List<GroupResult> reads = readsBySuccess.getOrDefault(true, List.of());
        requireModeValues(reads, limits);
        states.failures().addAll(readsBySuccess.getOrDefault(false, List.of()));
        AccountHolders holders = new AccountHolders(states);
        Routes routes = requests.configuration().buildRoutes();
        return states.mergeFailures(requests.executeInGroups(
                reads.stream().map(GroupResult::groupId).toList(),
                origin,
                groupId -> new Command.ApplyLimits(
                        limits.selectAccounts(account -> holders.isHeldBy(account, groupId)
                                || routes.getGroupIds(account).contains(groupId)),
                        isDryRun)));
    }

    private static void requireModeValues(List<GroupResult> reads, LimitTable limits) {
        Map<String, AccountLimits> limitsByAccount =
                limits.accounts().stream().collect(Collectors.toMap(AccountLimits::account, row -> row));
        reads.stream()
                .flatMap(result -> result.getData(ResultData.LimitRows.class).rows().stream())
                .flatMap(row -> Optional.ofNullable(limitsByAccount.get(row.account()))
                        .flatMap(fileRow -> row.findOmittedMode(fileRow::getLimit))
                        .stream())
                .findFirst()
                .ifPresent(problem -> {
                    throw new InvalidInputException(problem);
                });
    }
}
