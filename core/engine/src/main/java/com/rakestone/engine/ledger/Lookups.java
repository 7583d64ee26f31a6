package com.rakestone.engine.ledger;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the lookups of sessions and of imports have in common. */
public final class Lookups {
    private Lookups() {}

    /** A {@code message} with the strategy ID 0 may be of any strategy's order. */
    public static ExecutionLookup createLookup(State state, long number, int venueId, InboundMessage message) {
        return createLookup(state, number, venueId, message, false, 0);
    }

    /** On a restored day, the search also finds an execution at {@code statedVenueId} whose order has no ack. */
    public static ExecutionLookup createRestorableLookup(
            State state, long number, int venueId, int statedVenueId, InboundMessage message) {
        boolean isRestoredDay = message.tradingDay <= state.group.getInt(GroupTable.LAST_RESTORED_DAY);
        return createLookup(state, number, venueId, message, isRestoredDay, statedVenueId);
    }

    private static ExecutionLookup createLookup(
            State state, long number, int venueId, InboundMessage message, boolean isRestoredDay, int statedVenueId) {
        SortedMap<Integer, Long> lastSequences = new TreeMap<>();
        int endId = message.strategyId == 0 ? Integer.MAX_VALUE : message.strategyId + 1;
        for (int id = Math.max(1, message.strategyId); id < Math.min(endId, state.strategies.getRowLimit()); id++) {
            if (message.strategyId != 0 || state.strategies.isConfigured(id)) {
                lastSequences.put(id, state.strategies.get(id, StrategyTable.LAST_SEQUENCE));
            }
        }
        return new ExecutionLookup(
                number,
                state.group.getTradingDay(),
                venueId,
                message,
                lastSequences,
                state.group.get(GroupTable.LAST_UNINDEXED_ENTRY),
                isRestoredDay,
                statedVenueId,
                isRestoredDay && RestoreStatus.awaitsVenueStatement(state, statedVenueId));
    }

    /** Returns whether a result's {@link OrderKeys key} has an account and a symbol of this state. */
    public static boolean hasKnownNames(State state, long orderKey) {
        return OrderKeys.getAccountId(orderKey) < state.accounts.size()
                && OrderKeys.getSymbolId(orderKey) < state.symbols.size();
    }
}
