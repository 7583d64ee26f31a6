package com.rakestone.admin.change;

import com.rakestone.config.Routes;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.GroupState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Refuses a configuration unless each account's state is in exactly one group, from which it can be copied.
 *
 * @param abandonedAccounts the accounts for which the operator accepts whatever state their planned groups have
 */
record HolderChecks(GroupStates states, AccountHolders holders, Routes plannedRoutes, Set<String> abandonedAccounts) {
    /** Returns the first problem. */
    Optional<String> findProblem(Collection<TopologyChange> changes, boolean abandonsGroup) {
        List<String> gainedAccounts = changes.stream()
                .flatMap(change -> change.listGainedAccounts().stream())
                .distinct()
                .toList();
        return Stream.of(
                        holders.listDuplicateAccounts().stream().map(this::findUnresolvedDuplicate),
                        states.getGroupIds().stream().map(this::findUnregisteredHolder),
                        gainedAccounts.stream()
                                .filter(account -> !abandonsGroup || isPlannedForRestoredGroup(account))
                                .map(this::findLostState),
                        gainedAccounts.stream().map(this::findNewHomeGroup),
                        new MoveCounts(states)
                                .streamOutdatedHolders(abandonedAccounts)
                                .map(Optional::of))
                .flatMap(Function.identity())
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** A restored group may have held the account itself, so abandoning another group does not give it up. */
    private boolean isPlannedForRestoredGroup(String account) {
        return plannedRoutes.getGroupIds(account).stream()
                .anyMatch(groupId -> states.getState(groupId).isRestoreUnconfirmed());
    }

    /** Only a restored group is known to have the outdated state, which the change may therefore erase. */
    private Optional<String> findUnresolvedDuplicate(String account) {
        List<Integer> plannedIds = plannedRoutes.getGroupIds(account);
        boolean isResolved = holders.getRoutingGroupIds(account).stream()
                .allMatch(groupId ->
                        plannedIds.contains(groupId) != states.getState(groupId).isRestoreUnconfirmed());
        return isResolved || abandonedAccounts.contains(account)
                ? Optional.empty()
                : Optional.of(holders.describeDuplicate(account)
                        + "; a group that was added under the ID of a removed one needs an unused ID."
                        + " Otherwise give the account to the group with the right positions, limits and halts, and add --abandon-account "
                        + account);
    }

    /** A move registers the new holder before the former one releases an account. */
    private Optional<String> findUnregisteredHolder(int groupId) {
        GroupState state = states.getState(groupId);
        if (state.registeredGroupIds().isEmpty() || state.isRestoreUnconfirmed()) {
            return Optional.empty();
        }
        return state.unroutedAccounts().stream()
                .filter(unrouted -> unrouted.isReleased() && !abandonedAccounts.contains(unrouted.account()))
                .map(ResultData.UnroutedAccount::account)
                .filter(account -> !state.registeredGroupIds().containsAll(holders.getRoutingGroupIds(account)))
                .findFirst()
                .map(account -> "groups " + holders.getRoutingGroupIds(account) + " route account '" + account
                        + "' without its state in group " + groupId
                        + "; give the added group an unused ID, or erase that state with --abandon-account " + account);
    }

    private Optional<String> findLostState(String account) {
        if (holders.findHolderId(account).isPresent()
                || abandonedAccounts.contains(account)
                || new LostAccounts(states, plannedRoutes).findSourceId(account).isPresent()) {
            return Optional.empty();
        }
        return states.getGroupIds().stream()
                .filter(groupId -> states.getState(groupId).unroutedAccounts().stream()
                        .anyMatch(unrouted ->
                                unrouted.isExported() && unrouted.account().equals(account)))
                .findFirst()
                .map(groupId -> "no group holds account '" + account + "', which has moved from group " + groupId
                        + " to a group that was since restored or removed; restore a backup from after the move, or add --abandon-account "
                        + account
                        + " and then set the account's positions, halts, kills and limits, which the journal of group "
                        + groupId + " records");
    }

    /** A home group grants the whole limit, because it knows only the usage that it has granted. */
    private Optional<String> findNewHomeGroup(String account) {
        List<Integer> plannedIds = plannedRoutes.getGroupIds(account);
        return holders.findHolderId(account)
                .filter(holderId -> plannedIds.indexOf(holderId) > 0 && !holders.isSharedWith(account, holderId))
                .map(holderId -> "account '" + account + "' is held by group " + holderId
                        + ", so it can gain only groups with higher IDs; first move it entirely to group "
                        + plannedIds.get(0));
    }
}
