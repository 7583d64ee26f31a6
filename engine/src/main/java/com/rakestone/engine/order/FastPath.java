package com.rakestone.engine.order;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.table.RowStride;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.Reason;

/**
 * Applies one frequent kind of entry when nothing about it is unusual, in one method with constant offsets and one digest
 * update per row. A subclass first reads and tests, and returns false, with no effect, if the entry needs the general
 * handlers. Otherwise its effect must equal theirs bit for bit: they define the rules, and a new rule must at least make
 * the fast path decline. FastPathTest and the simulator compare the two. See journal/state-machine-fast-path.md.
 */
abstract class FastPath {
    /** Supplies the strides. It is never modified. */
    private static final State SAMPLE = new State(Capacities.MINIMAL);

    static final RowStride STRATEGIES = SAMPLE.strategies.getStride();
    static final RowStride SESSIONS = SAMPLE.sessions.getStride();
    static final RowStride ACCOUNTS = SAMPLE.accounts.getStride();
    static final RowStride SYMBOLS = SAMPLE.symbols.getStride();
    static final RowStride POSITIONS = SAMPLE.positions.getStride();
    static final RowStride ORDERS = SAMPLE.orders.getStride();
    static final int NO_REASON = Reason.NONE.value();

    final State state;
    final GroupTable group;
    final StrategyTable strategies;
    final SessionTable sessions;
    final AccountTable accounts;
    final PositionTable positions;
    final OrderTable orders;
    final RequestTable requests;
    final EventPublisher events;

    FastPath(State state, EventPublisher events) {
        this.state = state;
        this.events = events;
        group = state.group;
        strategies = state.strategies;
        sessions = state.sessions;
        accounts = state.accounts;
        positions = state.positions;
        orders = state.orders;
        requests = state.requests;
    }

    /** {@code sender} has the strategy ID in its low half and the logon number in its high half. */
    final boolean isNewRequest(int sender, long clientOrderId) {
        int strategyId = (char) sender;
        if (strategyId >= strategies.getRowLimit()) {
            return false;
        }
        long[] words = strategies.getWords();
        long strategy = STRATEGIES.getOffset(strategyId);
        return StrategyTable.isConfirmedLogon(words, strategy, sender >>> Short.SIZE)
                && (clientOrderId > StrategyTable.HIGHEST_CLIENT_ORDER_ID.get(words, strategy)
                        || isUnusedId(strategyId, clientOrderId));
    }

    final void publishAck(int strategyId, long clientOrderId, long fingerprint) {
        long[] words = strategies.getWords();
        long strategy = STRATEGIES.getOffset(strategyId);
        if (clientOrderId > StrategyTable.HIGHEST_CLIENT_ORDER_ID.get(words, strategy)) {
            StrategyTable.HIGHEST_CLIENT_ORDER_ID.setWord(words, strategy, clientOrderId);
        }
        state.counters.incrementCounter(NO_REASON);
        events.publishRecord(
                EventRecord.createHeader(strategyId, EventRecord.ACKED, NO_REASON),
                clientOrderId,
                0,
                0,
                0,
                fingerprint);
    }

    /** Changes the working totals of an account that is within its limits. */
    final void addReservation(
            int accountId, int positionRow, long attributes, long quantity, long valuationPrice, int admissionCount) {
        accounts.preserveRow(accountId);
        positions.preserveRow(positionRow);
        long[] words = accounts.getWords();
        long account = ACCOUNTS.getOffset(accountId);
        accounts.endWrite(
                accountId,
                AccountTable.WORKING_NOTIONAL.add(words, account, quantity * valuationPrice)
                        + AccountTable.ORDERS_IN_WINDOW.add(words, account, admissionCount));
        words = positions.getWords();
        long position = POSITIONS.getOffset(positionRow);
        long sellQuantity = quantity & OrderTerms.getSellMask(attributes);
        positions.endWrite(
                positionRow,
                PositionTable.WORKING_BUYS.add(words, position, quantity - sellQuantity)
                        + PositionTable.WORKING_SELLS.add(words, position, sellQuantity));
    }

    private boolean isUnusedId(int strategyId, long clientOrderId) {
        return clientOrderId > 0
                && orders.findRow(strategyId, clientOrderId) == NO_ROW
                && state.aliases.findRow(strategyId, clientOrderId) == NO_ROW;
    }
}
