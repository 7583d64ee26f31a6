package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitTable;
import java.util.List;

/** Replaces the firm's limits. A group gets an account's rows if its journal or the configuration file gives it the account. */
public final class LimitLoad {
    private LimitLoad() {}

    public static List<GroupResult> replaceLimits(
            GroupRequests requests, LimitTable limits, boolean isDryRun, CommandOrigin origin) {
        GroupStates states = GroupStates.read(requests);
        AccountHolders holders = new AccountHolders(states);
        Routes routes = requests.configuration().buildRoutes();
        return states.mergeFailures(requests.executeInGroups(
                states.getGroupIds(),
                origin,
                groupId -> new Command.ApplyLimits(
                        limits.selectAccounts(account -> holders.isHeldBy(account, groupId)
                                || routes.getGroupIds(account).contains(groupId)),
                        isDryRun)));
    }
}
