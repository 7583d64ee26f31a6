package com.rakestone.engine.admin;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.MovedExecutionEntryDecoder;
import com.rakestone.protocol.sbe.MovedExecutionEntryEncoder;

/** A read-only view of the executions that groups transfer to each other, for the engine thread between entries. */
public final class TransferView {
    private final State state;

    public TransferView(State state) {
        this.state = state;
    }

    /** Returns whether the group has executions for another one, or another one may have some for it. */
    public boolean needsLinks() {
        return state.movedExecutions.size() > 0 || state.group.isSet(GroupTable.HAS_IMPORTED_ACCOUNT);
    }

    /**
     * Returns the first row after {@code row} that awaits its transfer, or {@code NO_ROW}. A restored group offers none,
     * because an earlier holder may have booked it; the operator's commands ask every group.
     */
    public int findNextOffer(int row) {
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return NO_ROW;
        }
        int nextRow = row + 1;
        while (nextRow < state.movedExecutions.getRowLimit() && !state.movedExecutions.isAllocated(nextRow)) {
            nextRow++;
        }
        return state.movedExecutions.isAllocated(nextRow) ? nextRow : NO_ROW;
    }

    public void encodeOffer(int row, MovedExecutionEntryEncoder entry) {
        encodeExecution(state.movedExecutions.describeExecution(row, state.accounts, state.symbols), entry);
    }

    public static void encodeExecution(ResultData.MovedExecution execution, MovedExecutionEntryEncoder entry) {
        ResultData.MovedEvent event = execution.event();
        entry.transferId(execution.transferId())
                .positionChange(execution.change().position())
                .account(execution.change().account())
                .symbol(execution.change().symbol())
                .strategyId(event.strategyId())
                .tradingDay(event.tradingDay())
                .clientOrderId(event.clientOrderId())
                .executionId(event.executionId())
                .price(event.price())
                .side(event.side());
    }

    /** Only the group that routes the account books it, or its home group. A restored group's routes may be outdated. */
    public boolean canBookExecution(MovedExecutionEntryDecoder offer) {
        int accountId = state.accounts.findId(offer.account());
        return accountId >= 0
                && state.symbols.findId(offer.symbol()) >= 0
                && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && state.hasRoute(accountId)
                && state.accounts.isSet(accountId, AccountTable.IS_SHARED)
                        == state.accounts.isSet(accountId, AccountTable.IS_HOME);
    }

    public boolean isTransferBooked(long transferId) {
        return state.commands.findCommand(transferId).isPresent() || state.formerCommands.containsId(transferId);
    }
}
