package com.rakestone.engine.order;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.protocol.sbe.Reason;

/** Queues the cancel of an open order that has none. */
final class CancelPath extends FastPath {
    private static final int CANCEL_REQUESTED = Reason.CANCEL_REQUESTED.value();

    CancelPath(State state, EventPublisher events) {
        super(state, events);
    }

    boolean tryCancelOrder(long clientOrderId, int sender, long targetId) {
        if (!isNewRequest(sender, clientOrderId)) {
            return false;
        }
        int strategyId = (char) sender;
        int order = orders.findRow(strategyId, targetId);
        if (order == NO_ROW) {
            order = state.replaceChains.resolvePinnedAlias(strategyId, targetId);
        }
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        if (!OrderTable.IS_OPEN.isSet(words, offset) || OrderTable.CANCEL_REASON.isSet(words, offset)) {
            return false;
        }
        int sessionId = OrderTable.SESSION_ID.getInt(words, offset);
        SessionTable.UNANSWERED_CANCEL_COUNT.add(sessions.getWords(), SESSIONS.getOffset(sessionId), 1);
        orders.addPendingCancel(order, CANCEL_REQUESTED);
        requests.enqueueRequest(sessionId, RequestTable.CANCEL, order, clientOrderId);
        publishAck(strategyId, clientOrderId, Fingerprints.hashCancel(targetId));
        return true;
    }
}
