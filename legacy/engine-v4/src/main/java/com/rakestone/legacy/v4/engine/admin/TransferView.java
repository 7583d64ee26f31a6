package com.rakestone.legacy.v4.engine.admin;

import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.protocol.Rule;
import com.rakestone.legacy.v4.protocol.sbe.MovedExecutionEntryDecoder;

/** A read-only view of the executions that groups transfer to each other, for the engine thread between entries. */
public final class TransferView {
    private final State state;

    public TransferView(State state) {
        this.state = state;
    }

    /** Returns false while the group must journal no MovedExecutionEntry. */
    public boolean isEnabled() {
        return state.group.isActive(Rule.MOVED_EXECUTION_TRANSFER);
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
