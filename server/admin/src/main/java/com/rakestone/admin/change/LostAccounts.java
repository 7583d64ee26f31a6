package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Returns an account to a group whose backup predates the account's arrival, from the copy in its former group. */
record LostAccounts(GroupStates states, Routes plannedRoutes) {
    /** Returns the group with the copy. With several former groups, no copy is known to fit the restored one's fills. */
    Optional<Integer> findSourceId(String account) {
        List<Integer> plannedIds = plannedRoutes.getGroupIds(account);
        if (plannedIds.size() != 1 || !states.getState(plannedIds.get(0)).isRestoreUnconfirmed()) {
            return Optional.empty();
        }
        // The copy of an account that has returned can include busts of its earlier stay, which the restore recovers.
        if (states.hasExported(plannedIds.get(0), account)) {
            return Optional.empty();
        }
        List<Map.Entry<Integer, Boolean>> copies = states.getGroupIds().stream()
                .filter(groupId -> !plannedIds.contains(groupId))
                .flatMap(groupId -> states.getState(groupId).unroutedAccounts().stream()
                        .filter(unrouted ->
                                unrouted.isExported() && unrouted.account().equals(account))
                        .map(unrouted -> Map.entry(groupId, unrouted.hasCopy())))
                .toList();
        // A backup that was taken during the move can have the imported positions already.
        return copies.size() == 1
                        && copies.get(0).getValue()
                        && !new MoveCounts(states)
                                .hasLaterMove(account, copies.get(0).getKey(), plannedIds.get(0))
                ? Optional.of(copies.get(0).getKey())
                : Optional.empty();
    }

    /** The halts and limits of the account's strategies have moved too, and have no copy, so the account is halted. */
    void regainAccount(GroupRequests requests, String account, int sourceId, int targetId) {
        ResultData.AccountCopy copy = requests.executeStep(sourceId, new Command.QueryAccountCopy(account))
                .getData(ResultData.AccountCopy.class);
        requests.executeStep(targetId, new Command.BeginAccountImport(account));
        CommandOrigin origin = requests.originFactory().get();
        String reason = "regained from group " + sourceId + (copy.isHalted() ? ", where it was halted" : "")
                + "; repeat the halts and limits that its strategies had there, then resume it";
        requests.executeStep(
                targetId,
                new Command.Halt(HaltTarget.ofAccount(account)),
                new CommandOrigin(origin.commandId(), origin.author(), reason));
        GroupLimits limits = GroupLimits.read(requests, targetId);
        if (limits.selectRows(Set.of(account)).isEmpty()) {
            requests.executeStep(targetId, limits.buildReplacement(Set.of(account), copy.limits()));
        }
        requests.executeStep(targetId, new Command.RegainAccount(account, copy.positions()));
        new MoveCounts(states).recordMove(requests, account, sourceId, targetId);
    }
}
