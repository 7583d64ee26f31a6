package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.config.Routes;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Copies the limits and positions of accounts to the groups that gain them, and removes them where they were. */
final class AccountTransfers {
    private final GroupRequests requests;
    private final GroupStates states;
    private final AccountHolders holders;
    private final Routes plannedRoutes;

    AccountTransfers(GroupRequests requests, GroupStates states) {
        this.requests = requests;
        this.states = states;
        holders = new AccountHolders(states);
        plannedRoutes = requests.configuration().buildRoutes();
    }

    /** The target must not route {@code accounts} yet, and a holder that loses one must have stopped routing it. */
    void importAccounts(int targetId, List<String> accounts) {
        Map<Integer, Set<String>> accountsByHolderId = new TreeMap<>();
        LostAccounts lostAccounts = new LostAccounts(states, plannedRoutes);
        MoveCounts moveCounts = new MoveCounts(states);
        for (String account : accounts) {
            if (holders.findHolderId(account).isEmpty()) {
                lostAccounts
                        .findSourceId(account)
                        .ifPresent(sourceId -> lostAccounts.regainAccount(requests, account, sourceId, targetId));
            }
            holders.findHolderId(account)
                    .filter(holderId -> holderId != targetId)
                    .ifPresent(holderId -> {
                        accountsByHolderId
                                .computeIfAbsent(holderId, id -> new TreeSet<>())
                                .add(account);
                        requests.executeStep(targetId, new Command.BeginAccountImport(account));
                        if (!isPlanned(account, holderId)) {
                            moveCounts.recordMove(requests, account, holderId, targetId);
                            updateCopy(holderId, account);
                        }
                    });
        }
        accountsByHolderId.forEach((holderId, heldAccounts) -> {
            copyLimits(holderId, targetId, heldAccounts);
            heldAccounts.removeIf(account -> isPlanned(account, holderId));
            if (!heldAccounts.isEmpty()) {
                copyPositions(holderId, targetId, heldAccounts);
                copyFilledNotionals(holderId, targetId, heldAccounts);
            }
        });
    }

    /** The copy is from the release, after which the holder may have booked busts and position changes. */
    private void updateCopy(int holderId, String account) {
        if (!holders.isRouted(account)) {
            requests.executeStep(holderId, new Command.CopyAccount(account));
        }
    }

    /** Removes what a group still has of the accounts that only other groups route. */
    void exportAccounts(int groupId) {
        Set<String> accounts = states.getState(groupId).unroutedAccounts().stream()
                .filter(unrouted ->
                        unrouted.isReleased() || !(unrouted.isExported() || isPlanned(unrouted.account(), groupId)))
                .map(ResultData.UnroutedAccount::account)
                .filter(account -> holders.isRouted(account) && !holders.isSharedWith(account, groupId))
                .collect(Collectors.toCollection(TreeSet::new));
        accounts.addAll(findRecoveredAccounts(groupId));
        if (accounts.isEmpty()) {
            return;
        }
        GroupPositions positions = GroupPositions.read(requests, states, groupId);
        requests.executeStep(groupId, positions.buildLoad(positions.mapFlatQuantities(accounts)));
        GroupLimits limits = GroupLimits.read(requests, groupId);
        if (!limits.selectRows(accounts).isEmpty()) {
            requests.executeStep(groupId, limits.buildReplacement(accounts, List.of()));
        }
        accounts.forEach(account -> requests.executeStep(groupId, new Command.EndAccountExport(account)));
    }

    /** A restore books the fills of an exported account that had returned. Its next move has copied them to its holder. */
    private Set<String> findRecoveredAccounts(int groupId) {
        ResultData.GroupState state = states.getState(groupId);
        if (!state.isRestoreUnconfirmed()) {
            return Set.of();
        }
        Set<String> exportedAccounts = state.unroutedAccounts().stream()
                .filter(ResultData.UnroutedAccount::isExported)
                .map(ResultData.UnroutedAccount::account)
                .filter(account -> holders.isRouted(account) && !holders.isSharedWith(account, groupId))
                .collect(Collectors.toSet());
        return GroupPositions.read(requests, states, groupId).rows().stream()
                .filter(row -> row.netQuantity() != 0 && exportedAccounts.contains(row.account()))
                .map(ResultData.BookedPosition::account)
                .collect(Collectors.toSet());
    }

    /** 'limits apply' with the edited file has already moved the limits of an account for which the holder has none. */
    private void copyLimits(int holderId, int targetId, Set<String> accounts) {
        // Read first, so that a change of both groups after the holder's read fails the replacement.
        GroupLimits target = GroupLimits.read(requests, targetId);
        List<LimitValues> rows = GroupLimits.read(requests, holderId).selectRows(accounts);
        if (!rows.isEmpty()) {
            Set<String> limitedAccounts =
                    rows.stream().map(LimitValues::account).collect(Collectors.toSet());
            requests.executeStep(targetId, target.buildReplacement(limitedAccounts, rows));
        }
    }

    /** Only an account's new home group books its positions. */
    private void copyPositions(int holderId, int targetId, Set<String> accounts) {
        GroupPositions target = GroupPositions.read(requests, states, targetId);
        Map<PositionKey, Long> quantities = target.mapFlatQuantities(accounts);
        GroupPositions.read(requests, states, holderId).rows().stream()
                .filter(row -> accounts.contains(row.account())
                        && plannedRoutes.getGroupIds(row.account()).get(0) == targetId)
                .forEach(row -> quantities.merge(PositionKey.of(row), row.netQuantity(), Long::sum));
        requests.executeStep(targetId, target.buildLoad(quantities));
    }

    /** The closed day's date may be corrected, which continues its filled notional. Only the new home group books it. */
    private void copyFilledNotionals(int holderId, int targetId, Set<String> accounts) {
        for (ResultData.AccountExposure exposure : requests.executeStep(holderId, new Command.QueryExposure("", false))
                .getData(ResultData.Exposures.class)
                .accounts()) {
            if (accounts.contains(exposure.account())) {
                boolean isHome = plannedRoutes.getGroupIds(exposure.account()).get(0) == targetId;
                requests.executeStep(
                        targetId,
                        new Command.ImportFilledNotional(exposure.account(), isHome ? exposure.filledNotional() : 0));
            }
        }
    }

    private boolean isPlanned(String account, int groupId) {
        return plannedRoutes.getGroupIds(account).contains(groupId);
    }
}
