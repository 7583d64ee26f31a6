package com.rakestone.engine.admin;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.state.CounterTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.MovedExecutionEntryDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;

/** Applies another group's message about an execution of a moved account. */
final class TransferHandler {
    private final State state;
    private final EventPublisher events;
    private final TransferView view;
    private final PositionCommands positions;
    private final AppliedCommands appliedCommands;

    TransferHandler(EngineServices services, PositionCommands positions, AppliedCommands appliedCommands) {
        state = services.state();
        events = services.events();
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
        positions.addToPosition(position, entry.positionChange());
        appliedCommands.storeTransfer(entry.transferId(), journalIndex);
        publishEvent(entry, position);
        return true;
    }

    /** The execution's day has ended with the move, so its event is that of a previous day. */
    private void publishEvent(MovedExecutionEntryDecoder entry, int position) {
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        if (!state.permissions.isPermitted(entry.strategyId(), accountId) || !OrderTerms.SIDES.contains(entry.side())) {
            return;
        }
        boolean isFill = (entry.positionChange() > 0) == (entry.side() == Side.BUY);
        state.counters.incrementCounter(isFill ? CounterTable.FILLS : CounterTable.BUSTS);
        events.publishOrigin(entry.strategyId(), 0, entry.tradingDay(), entry.clientOrderId());
        Event event = events.prepareEvent(
                isFill ? EventType.FILLED : EventType.BUSTED, -entry.clientOrderId(), Reason.PREVIOUS_DAY);
        event.setOrderKey(
                OrderKeys.packKey(accountId, state.positions.getInt(position, PositionTable.SYMBOL_ID), entry.side()));
        event.setOrderDayCode(EventRecord.computeOrderDayCode(entry.tradingDay()));
        event.executionId = entry.executionId();
        event.quantity = Math.abs(entry.positionChange());
        event.price = entry.price();
        event.scaleCode = state.symbols.getScaleCode(state.positions.getInt(position, PositionTable.SYMBOL_ID));
        events.publishEvent(entry.strategyId(), event);
    }
}
