package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Numbers each account's moves. A restored holder with a lower count than another group lacks the state from there. */
final class MoveCounts {
    private final GroupStates states;
    private final AccountHolders holders;
    private final Map<String, Map<Integer, Integer>> groupCountsByAccount = new TreeMap<>();

    MoveCounts(GroupStates states) {
        this.states = states;
        holders = new AccountHolders(states);
        states.statesByGroupId().forEach((groupId, state) -> {
            if (state.isActive(Rule.ACCOUNT_MOVE_COUNTS)) {
                state.moveCounts()
                        .forEach(move -> groupCountsByAccount
                                .computeIfAbsent(move.account(), account -> new HashMap<>())
                                .put(groupId, move.moveCount()));
            }
        });
    }

    /** Describes each account whose holder was restored from before its stay in another group. */
    Stream<String> streamOutdatedHolders(Set<String> abandonedAccounts) {
        List<String> duplicateAccounts = holders.listDuplicateAccounts();
        return groupCountsByAccount.keySet().stream()
                .filter(account -> !abandonedAccounts.contains(account) && !duplicateAccounts.contains(account))
                .flatMap(account -> holders
                        .findHolderId(account)
                        .filter(holderId -> states.getState(holderId).isRestoreUnconfirmed()
                                && states.getState(holderId).isActive(Rule.ACCOUNT_MOVE_COUNTS)
                                && getCount(account, holderId) < getMaxCount(account))
                        .map(holderId -> "account '" + account
                                + "' has moved to another group since the backup of group "
                                + holderId + ", which lacks its fills there; restore a backup from after its return,"
                                + " or run 'config apply --abandon-account " + account
                                + "' and then set the account's positions, halts, kills and limits")
                        .stream());
    }

    /** Precedes the account's first route in {@code targetId}. */
    void recordMove(GroupRequests requests, String account, int targetId) {
        recordCount(requests, account, targetId, getMaxCount(account) + 1);
    }

    /** Follows a validated change, after which each group that routes an account has its current state. */
    void updateRoutingGroups(GroupRequests requests) {
        for (String account : groupCountsByAccount.keySet()) {
            holders.getRoutingGroupIds(account).stream()
                    .filter(groupId -> getCount(account, groupId) < getMaxCount(account))
                    .forEach(groupId -> recordCount(requests, account, groupId, getMaxCount(account)));
        }
    }

    private void recordCount(GroupRequests requests, String account, int groupId, int moveCount) {
        if (states.getState(groupId).isActive(Rule.ACCOUNT_MOVE_COUNTS)) {
            requests.executeStep(groupId, new Command.RecordMoveCount(account, moveCount));
        }
    }

    private int getCount(String account, int groupId) {
        return groupCountsByAccount.getOrDefault(account, Map.of()).getOrDefault(groupId, 0);
    }

    private int getMaxCount(String account) {
        return groupCountsByAccount.getOrDefault(account, Map.of()).values().stream()
                .reduce(0, Math::max);
    }
}
