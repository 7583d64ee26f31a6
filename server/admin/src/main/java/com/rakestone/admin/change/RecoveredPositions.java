package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.ResultData.BookedPosition;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolScales;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the fills that a restored group has recovered for an account whose holder was restored too. A configuration
 * change erases them, and no journal shows whether the holder's backup includes them.
 */
final class RecoveredPositions {
    private RecoveredPositions() {}

    static Stream<String> streamConflicts(GroupRequests requests, GroupStates states, Set<String> abandonedAccounts) {
        if (states.streamStates().filter(GroupState::isRestoreUnconfirmed).count() < 2) {
            return Stream.empty();
        }
        SymbolScales scales = new GroupScales(requests, states.getGroupIds());
        AccountHolders holders = new AccountHolders(states);
        return states.getGroupIds().stream()
                .filter(groupId -> states.getState(groupId).isRestoreUnconfirmed())
                .flatMap(groupId -> GroupPositions.read(requests, states, groupId).rows().stream()
                        .filter(row -> row.netQuantity() != 0
                                && !abandonedAccounts.contains(row.account())
                                && !holders.isHeldBy(row.account(), groupId))
                        .flatMap(row -> holders
                                .findHolderId(row.account())
                                .filter(holderId -> states.getState(holderId).isRestoreUnconfirmed())
                                .map(holderId ->
                                        describeConflict(row, scales.getScale(row.symbol()), groupId, holderId))
                                .stream()));
    }

    private static String describeConflict(BookedPosition row, Scale scale, int groupId, int holderId) {
        return "group " + groupId + " has recovered a position of " + scale.formatQuantity(row.netQuantity()) + " in "
                + row.symbol()
                + " for account '" + row.account() + "', which the backup of its holder, group " + holderId
                + ", may lack; run 'config apply --abandon-account " + row.account()
                + "' and then set the account's positions to those at the venues";
    }
}
