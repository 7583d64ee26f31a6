package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Numbers each account's moves, and the restores of its former groups. A restored holder with a lower count than another group lacks the state from there. */
final class MoveCounts {
    private final GroupStates states;
    private final AccountHolders holders;
    private final Map<String, Map<Integer, Integer>> groupCountsByAccount = new TreeMap<>();

    MoveCounts(GroupStates states) {
        this.states = states;
        holders = new AccountHolders(states);
        states.statesByGroupId()
                .forEach((groupId, state) -> state.moveCounts()
                        .forEach(move -> groupCountsByAccount
                                .computeIfAbsent(move.account(), account -> new HashMap<>())
                                .put(groupId, move.moveCount())));
    }

    /** Describes each account whose holder was restored from before its stay in another group. */
    Stream<String> streamOutdatedHolders(Set<String> abandonedAccounts) {
        List<String> duplicateAccounts = holders.listDuplicateAccounts();
        return groupCountsByAccount.keySet().stream()
                .filter(account -> !abandonedAccounts.contains(account) && !duplicateAccounts.contains(account))
                .flatMap(account -> holders
                        .findHolderId(account)
                        .filter(holderId -> states.getState(holderId).isRestoreUnconfirmed()
                                && getCount(account, holderId) < getMaxCount(account))
                        .map(holderId -> "account '" + account
                                + "' has been in another group, or its former group has been restored, since the backup of group "
                                + holderId + ", which may lack its fills and busts; restore a later backup,"
                                + " or run 'config apply --abandon-account " + account
                                + "' and then set the account's positions, halts, kills and limits")
                        .stream());
    }

    /** Describes each account of a restored holder that has been in another group at a time that no count shows. */
    Stream<String> streamUncountedMoves(Set<String> confirmedAccounts) {
        return states.statesByGroupId().entrySet().stream()
                .flatMap(group -> group.getValue().unroutedAccounts().stream()
                        .filter(unrouted -> unrouted.isExported() && !confirmedAccounts.contains(unrouted.account()))
                        .map(ResultData.UnroutedAccount::account)
                        .flatMap(account -> holders
                                .findHolderId(account)
                                .filter(holderId ->
                                        states.getState(holderId).isRestoreUnconfirmed() && getMaxCount(account) == 0)
                                .map(holderId -> "account '" + account + "' has been in group " + group.getKey()
                                        + ", and without version 4 no journal shows whether that was after the backup of group "
                                        + holderId
                                        + "; check its positions, halts, kills and limits, then add --confirm-account "
                                        + account)
                                .stream()));
    }

    /** A former group's count is at most one below the holder's, unless it was restored from before further moves. */
    boolean mayHaveReturnedSinceBackup(String account, int groupId) {
        return getCount(account, groupId) < getMaxCount(account) - 1;
    }

    /** Returns whether a later move than that into {@code sourceId} has reached {@code targetId}. */
    boolean hasLaterMove(String account, int sourceId, int targetId) {
        return getCount(account, targetId) > getCount(account, sourceId);
    }

    /**
     * Precedes the account's first route in {@code targetId}. Its earlier groups get the count too, so that it outlives
     * the removal of {@code sourceId}, and they delete their outdated copies.
     */
    void recordMove(GroupRequests requests, String account, int sourceId, int targetId) {
        int moveCount = getMaxCount(account) + 1;
        recordCount(requests, account, targetId, moveCount);
        states.getGroupIds().stream()
                .filter(groupId -> groupId != sourceId && groupId != targetId && states.hasExported(groupId, account))
                .forEach(groupId -> recordCount(requests, account, groupId, moveCount));
    }

    /** Follows a validated change, after which each group that routes an account has its current state. */
    void updateRoutingGroups(GroupRequests requests) {
        for (String account : groupCountsByAccount.keySet()) {
            holders.getRoutingGroupIds(account).stream()
                    .filter(groupId -> getCount(account, groupId) < getMaxCount(account))
                    .forEach(groupId -> recordCount(requests, account, groupId, getMaxCount(account)));
        }
    }

    /**
     * Precedes the change in which a restored group gives up an account that it had lost the move of. That group has booked
     * the account's busts as its own, so it can no longer repeat their transfers to a restored holder.
     */
    void recordLostMoves(GroupRequests requests) {
        Routes plannedRoutes = requests.configuration().buildRoutes();
        for (String account : holders.listDuplicateAccounts()) {
            holders.getRoutingGroupIds(account).stream()
                    .filter(groupId -> states.getState(groupId).isRestoreUnconfirmed()
                            && !plannedRoutes.getGroupIds(account).contains(groupId)
                            // The lower count marks its recovered busts as doubtful until the confirmation.
                            && !mayHaveReturnedSinceBackup(account, groupId))
                    .forEach(groupId -> outdateBackups(requests, account, groupId));
        }
    }

    /** Follows the confirmation of a restore, which may have lost the record of a transfer that no venue replayed. */
    void recordRestore(GroupRequests requests, int groupId) {
        states.getState(groupId).unroutedAccounts().stream()
                .filter(unrouted -> unrouted.isExported() && holders.isRouted(unrouted.account()))
                .forEach(unrouted -> outdateBackups(requests, unrouted.account(), groupId));
    }

    /** The holder's count rises first, so that an interruption does not make its current state look outdated. */
    private void outdateBackups(GroupRequests requests, String account, int formerId) {
        int moveCount = getMaxCount(account) + 1;
        Stream.concat(holders.getRoutingGroupIds(account).stream().filter(id -> id != formerId), Stream.of(formerId))
                .forEach(groupId -> recordCount(requests, account, groupId, moveCount));
    }

    private void recordCount(GroupRequests requests, String account, int groupId, int moveCount) {
        requests.executeStep(groupId, new Command.RecordMoveCount(account, moveCount));
    }

    private int getCount(String account, int groupId) {
        return groupCountsByAccount.getOrDefault(account, Map.of()).getOrDefault(groupId, 0);
    }

    private int getMaxCount(String account) {
        return groupCountsByAccount.getOrDefault(account, Map.of()).values().stream()
                .reduce(0, Math::max);
    }
}
