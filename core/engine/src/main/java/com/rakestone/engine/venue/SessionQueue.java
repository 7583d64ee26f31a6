package com.rakestone.engine.venue;

import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Reason;

/** Reads one session's requests from the tables. While the session is not in the topology, its queue is empty. */
public final class SessionQueue implements VenueQueue {
    private final State state;
    private final OrderTable orders;
    private final RequestTable requests;
    private final OrderLifecycle lifecycle;
    private final UnsentRequests unsentRequests;
    private final int sessionId;

    public SessionQueue(EngineServices services, int sessionId) {
        state = services.state();
        lifecycle = services.lifecycle();
        unsentRequests = new UnsentRequests(services);
        this.sessionId = sessionId;
        orders = state.orders;
        requests = state.requests;
    }

    @Override
    public long findNextRequestNumber(long requestNumber) {
        return state.sessions.isConfigured(sessionId) ? requests.findNextNumber(sessionId, requestNumber) : NO_REQUEST;
    }

    @Override
    public void copyRequest(long requestNumber, long[] words, int offset) {
        int request = requireRequest(requestNumber);
        copyRow(request, requestNumber, words, offset);
        if (state.sessions.isSet(sessionId, SessionTable.LAYER_ID)) {
            state.layers.getSessionLayer(sessionId).completeRecord(sessionId, request, words, offset);
        }
    }

    @Override
    public long getLastSendableNumber() {
        return state.layers.getSessionLayer(sessionId).getLastSendableNumber(sessionId, getLastRequestNumber());
    }

    @Override
    public LoginState updateLoginState(LoginState previous) {
        return state.layers.getSessionLayer(sessionId).updateLoginState(sessionId, previous);
    }

    /** As {@link #copyRequest}, for a caller that has the request's row. */
    public void copyRow(int request, long requestNumber, long[] words, int offset) {
        long[] requestWords = requests.getWords();
        int kind = RequestTable.KIND.getInt(requestWords, REQUESTS.getOffset(request));
        int order = RequestTable.ORDER.getInt(requestWords, REQUESTS.getOffset(request));
        long argument = RequestTable.ARGUMENT.get(requestWords, REQUESTS.getOffset(request));
        long[] orderWords = orders.getWords();
        long orderOffset = ORDERS.getOffset(order);
        long orderId = OrderTable.ORDER_ID.get(orderWords, orderOffset);
        long clientOrderId = kind == RequestTable.NEW ? orderId : argument;
        long quantity = OrderTable.QUANTITY.get(orderWords, orderOffset);
        long price = OrderTable.PRICE.get(orderWords, orderOffset);
        if (kind == RequestTable.REPLACE) {
            int alias = (int) argument;
            clientOrderId = state.replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID);
            quantity = state.replaceChains.get(alias, ReplaceChainTable.QUANTITY);
            price = state.replaceChains.get(alias, ReplaceChainTable.PRICE);
        }
        RequestRecord.putHeader(
                words, offset, requestNumber, kind, OrderTable.STRATEGY_ID.getInt(orderWords, orderOffset), order);
        RequestRecord.putIds(
                words,
                offset,
                orderId,
                clientOrderId,
                OrderTable.ACCOUNT_ID.getInt(orderWords, orderOffset),
                state.group.getTradingDay());
        long attributes = OrderTable.ATTRIBUTES.get(orderWords, orderOffset);
        RequestRecord.putTerms(words, offset, quantity, price, attributes);
        if (OrderTerms.hasInstructions(attributes) && kind == RequestTable.NEW) {
            orders.instructions.copyInstructions(order, words, RequestRecord.getInstructionsOffset(words, offset));
        }
        RequestRecord.putSendDeadline(words, offset, unsentRequests.getDeadline(kind, order, argument));
        if (isRowWithheld(kind, order, argument)) {
            RequestRecord.markWithheld(words, offset);
        }
    }

    @Override
    public long getClientOrderId(long requestNumber) {
        return state.getRequestId(requireRequest(requestNumber));
    }

    @Override
    public int getStrategyId(long requestNumber) {
        return orders.getInt(
                requests.getInt(requireRequest(requestNumber), RequestTable.ORDER), OrderTable.STRATEGY_ID);
    }

    @Override
    public boolean isWithheld(long requestNumber, long wallClockNs) {
        int request = requests.findRow(sessionId, requestNumber);
        int kind = requests.getInt(request, RequestTable.KIND);
        int order = requests.getInt(request, RequestTable.ORDER);
        long argument = requests.get(request, RequestTable.ARGUMENT);
        return request == NO_ROW
                || isRowWithheld(kind, order, argument)
                || RequestRecord.isExpired(unsentRequests.getDeadline(kind, order, argument), wallClockNs);
    }

    @Override
    public long getWithholdingVersion() {
        boolean hasThrottle = getSessionValue(SessionTable.MAX_REQUESTS_PER_SECOND) != 0;
        return state.halts.getDigest() + (hasThrottle ? getLastRequestNumber() : lifecycle.getKillCancelCount());
    }

    @Override
    public boolean hasBreak() {
        return getSessionValue(SessionTable.HAS_BREAK) != 0;
    }

    @Override
    public Pause getPause() {
        if (!state.restoredSessions.isPaused(sessionId)) {
            return Pause.NONE;
        }
        return RestoreStatus.findAwaitedDay(state, sessionId) == 0 ? Pause.AWAITING_ENTRY : Pause.AWAITING_DAY;
    }

    @Override
    public int getUnansweredCount() {
        return (int) getSessionValue(SessionTable.UNANSWERED_COUNT);
    }

    @Override
    public long getLastRequestNumber() {
        return getSessionValue(SessionTable.LAST_REQUEST_NUMBER);
    }

    @Override
    public long getLastReportSequence() {
        return getSessionValue(SessionTable.LAST_REPORT_SEQUENCE);
    }

    @Override
    public boolean isDown() {
        return getSessionValue(SessionTable.IS_DOWN) != 0;
    }

    @Override
    public boolean isResetDue() {
        return state.sessions.isConfigured(sessionId) && state.sessions.isResetDue(sessionId);
    }

    @Override
    public long getIncarnation() {
        return getSessionValue(SessionTable.INCARNATION);
    }

    @Override
    public long getDirectCancelCount() {
        return getSessionValue(SessionTable.DIRECT_CANCEL_COUNT);
    }

    @Override
    public boolean isAddressChanged() {
        return state.sessions.addresses.isChanged(sessionId);
    }

    /** Without a throttle a cancel follows its order at once, so only a kill is a reason not to send both. */
    private boolean isCancelWithholding(int order) {
        return orders.getCancelReason(order) == Reason.KILL_SWITCH
                || state.sessions.isSet(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND);
    }

    private boolean isRowWithheld(int kind, int order, long argument) {
        if (unsentRequests.isHalted(kind, order, argument)) {
            return true;
        }
        boolean hasBreak = state.sessions.isSet(sessionId, SessionTable.HAS_BREAK);
        if (kind != RequestTable.NEW) {
            return orders.isSet(order, OrderTable.IS_ENDED_UNSENT) || (hasBreak && kind == RequestTable.REPLACE);
        }
        return hasBreak || (orders.isSet(order, OrderTable.CANCEL_REASON) && isCancelWithholding(order));
    }

    private int requireRequest(long requestNumber) {
        int request = requests.findRow(sessionId, requestNumber);
        if (request == NO_ROW) {
            throw new IllegalArgumentException(
                    "requestNumber " + requestNumber + " is not unanswered in session " + sessionId);
        }
        return request;
    }

    private long getSessionValue(Column column) {
        return state.sessions.isConfigured(sessionId) ? state.sessions.get(sessionId, column) : 0;
    }
}
