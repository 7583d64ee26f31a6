package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.StrategyTable.HIGHEST_CLIENT_ORDER_ID;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.NoteEntryDecoder;
import com.rakestone.protocol.sbe.Reason;

/** Gives a strategy's note its position among that strategy's events. The state machine does not interpret it. */
public final class NoteHandler {
    private final StrategyTable strategies;
    private final EventPublisher events;

    public NoteHandler(EngineServices services) {
        strategies = services.state().strategies;
        events = services.events();
    }

    /** The note's ID counts as used, so that no later instance allocates one below it. */
    public void applyNote(byte[] body) {
        int strategyId = getUnsignedShort(body, NoteEntryDecoder.strategyIdEncodingOffset());
        if (!strategies.isCurrentLogon(
                strategyId, getUnsignedShort(body, NoteEntryDecoder.logonNumberEncodingOffset()))) {
            return;
        }
        long noteId = getLong(body, NoteEntryDecoder.clientOrderIdEncodingOffset());
        strategies.set(
                strategyId,
                HIGHEST_CLIENT_ORDER_ID,
                Math.max(noteId, strategies.get(strategyId, HIGHEST_CLIENT_ORDER_ID)));
        strategies.set(strategyId, StrategyTable.IS_INSTANCE_CONFIRMED, 1);
        strategies.set(strategyId, StrategyTable.HAS_NOTES, 1);
        Event event = events.prepareEvent(EventType.NOTE, noteId, Reason.NONE);
        event.quantity = getLong(body, NoteEntryDecoder.quantityEncodingOffset());
        event.price = getLong(body, NoteEntryDecoder.priceEncodingOffset());
        events.attachVenueDetails(EventType.NOTE).wrap(body, NoteEntryDecoder.BLOCK_LENGTH);
        events.publishEvent(strategyId, event);
    }
}
