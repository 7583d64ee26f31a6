package com.rakestone.engine.admin;

import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.MovedExecutionEntryDecoder;

/** Applies another group's message about an execution of a moved account. */
final class TransferHandler {
    private final State state;
    private final TransferView view;
    private final PositionCommands positions;
    private final AppliedCommands appliedCommands;

    TransferHandler(State state, PositionCommands positions, AppliedCommands appliedCommands) {
        this.state = state;
        this.positions = positions;
        this.appliedCommands = appliedCommands;
        view = new TransferView(state);
    }

    /** Returns whether a position has changed. */
    boolean applyEntry(MovedExecutionEntryDecoder entry, long journalIndex) {
        if (entry.isBooked() != 0) {
            state.movedExecutions.endTransfer(
                    entry.transferId(), entry.groupId() & Validation.MAX_ID, state.transferredExecutions);
            return false;
        }
        if (!view.canBookExecution(entry) || view.isTransferBooked(entry.transferId())) {
            return false;
        }
        int position = state.positions.findOrAddPosition(
                state.accounts.findId(entry.account()), state.symbols.findId(entry.symbol()));
        positions.bookMovedExecution(position, entry.positionChange());
        appliedCommands.storeTransfer(entry.transferId(), journalIndex);
        return true;
    }
}
