package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.engine.api.ResultData.MovedExecution;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Books, in each account's holder, the busts and late fills that have reached its former groups. */
final class ExecutionTransfers {
    private ExecutionTransfers() {}

    /** Leaves an execution whose holder is ambiguous, may be a group that has not answered, or lacks version 4. */
    static void transferExecutions(GroupRequests requests, GroupStates states) {
        repeatLostTransfers(requests, states);
        AccountHolders holders = new AccountHolders(states);
        states.statesByGroupId().forEach((sourceId, initialState) -> {
            List<MovedExecution> executions = initialState.movedExecutions();
            while (transferPage(requests, states, holders, sourceId, executions)) {
                executions = requests.executeStep(sourceId, new Command.QueryGroupState())
                        .getData(GroupState.class)
                        .movedExecutions();
            }
        });
    }

    /** Offers each restored holder what it has booked before. It recognizes the executions that its backup has. */
    private static void repeatLostTransfers(GroupRequests requests, GroupStates states) {
        AccountHolders holders = new AccountHolders(states);
        Set<String> duplicateAccounts = Set.copyOf(holders.listDuplicateAccounts());
        List<Integer> groupIds = List.copyOf(states.getGroupIds());
        for (int holderId : groupIds) {
            if (!states.getState(holderId).isRestoreUnconfirmed()) {
                continue;
            }
            for (int sourceId : groupIds) {
                requests
                        .executeStep(sourceId, new Command.QueryTransfers(holderId))
                        .getData(ResultData.Transfers.class)
                        .executions()
                        .stream()
                        .filter(execution -> !duplicateAccounts.contains(
                                        execution.change().account())
                                && holders.findHolderId(execution.change().account())
                                        .equals(Optional.of(holderId)))
                        .forEach(execution -> bookExecution(requests, sourceId, holderId, execution));
            }
        }
    }

    /** After an interruption, the holder recognizes the command ID. */
    private static void bookExecution(GroupRequests requests, int sourceId, int holderId, MovedExecution execution) {
        requests.executeStep(
                holderId,
                new Command.AdjustPosition(execution.change(), execution.event()),
                new CommandOrigin(
                        execution.transferId(),
                        requests.originFactory().get().author(),
                        "execution reported to group " + sourceId));
    }

    /** Returns whether the source may have further executions that can be transferred. */
    private static boolean transferPage(
            GroupRequests requests,
            GroupStates states,
            AccountHolders holders,
            int sourceId,
            List<MovedExecution> executions) {
        Set<String> duplicateAccounts = Set.copyOf(holders.listDuplicateAccounts());
        MoveCounts moveCounts = new MoveCounts(states);
        boolean isRestored = states.getState(sourceId).isRestoreUnconfirmed();
        boolean hasProgress = false;
        for (MovedExecution execution : executions) {
            String account = execution.change().account();
            int holderId = holders.findHolderId(account).orElse(sourceId);
            if (!duplicateAccounts.contains(account)
                    && (hasEveryGroup(states) || !isRestored)
                    && (holders.isRouted(account) || states.failures().isEmpty())) {
                Optional<Integer> bookingId =
                        isRestored ? findBookingGroupId(requests, states, execution) : Optional.empty();
                if (bookingId.isEmpty()) {
                    if (isRestored && moveCounts.mayHaveReturnedSinceBackup(account, sourceId)) {
                        continue;
                    }
                    bookExecution(requests, sourceId, holderId, execution);
                }
                requests.executeStep(
                        sourceId, new Command.EndExecutionTransfer(execution.transferId(), bookingId.orElse(holderId)));
                hasProgress = true;
            }
        }
        return hasProgress && executions.size() == MovedExecution.MAX_LISTED_COUNT;
    }

    /**
     * Returns a restored group's executions that no group has booked, but which it may have booked itself during a later
     * stay of the account. They are not transferred.
     */
    static List<MovedExecution> listDoubtfulExecutions(GroupRequests requests, GroupStates states, int groupId) {
        MoveCounts moveCounts = new MoveCounts(states);
        GroupState state = states.getState(groupId);
        return state.movedExecutions().stream()
                .filter(execution -> state.isRestoreUnconfirmed()
                        && moveCounts.mayHaveReturnedSinceBackup(
                                execution.change().account(), groupId)
                        && findBookingGroupId(requests, states, execution).isEmpty())
                .toList();
    }

    private static boolean hasEveryGroup(GroupStates states) {
        return states.getGroupIds().containsAll(states.configuredIds());
    }

    /** A restore recovers an execution whose transfer it has lost, and the account may have moved on with it since. */
    private static Optional<Integer> findBookingGroupId(
            GroupRequests requests, GroupStates states, MovedExecution execution) {
        return states.getGroupIds().stream()
                .filter(groupId -> requests.executeStep(
                                groupId, new Command.QueryBookedTransfer(execution.transferId()))
                        .getData(ResultData.BookedTransfer.class)
                        .isBooked())
                .findFirst();
    }
}
