package com.rakestone.engine.venue;

import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static com.rakestone.protocol.Frame.HEADER_LENGTH;
import static com.rakestone.protocol.LittleEndian.putInt;
import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueCancelOrderEncoder;
import com.rakestone.protocol.sbe.VenueEndOfDayEncoder;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderEncoder;

/** Reads one session's requests from the tables. While the session is not in the topology, its queue is empty. */
public final class SessionQueue implements VenueQueue {
    private final State state;
    private final OrderTable orders;
    private final RequestTable requests;
    private final int sessionId;

    public SessionQueue(State state, int sessionId) {
        this.state = state;
        this.sessionId = sessionId;
        orders = state.orders;
        requests = state.requests;
    }

    @Override
    public long findNextRequestNumber(long requestNumber) {
        return state.sessions.isConfigured(sessionId) ? requests.findNextNumber(sessionId, requestNumber) : NO_REQUEST;
    }

    @Override
    public int encodeRequest(long requestNumber, byte[] frame) {
        int request = requireRequest(requestNumber);
        int kind = requests.getInt(request, RequestTable.KIND);
        // Every request starts with its number.
        putLong(frame, HEADER_LENGTH + VenueNewOrderEncoder.requestNumberEncodingOffset(), requestNumber);
        int bodyLength = switch (kind) {
            case RequestTable.NEW -> encodeNewOrder(request, frame);
            case RequestTable.CANCEL -> encodeCancel(request, frame);
            case RequestTable.REPLACE -> encodeReplace(request, frame);
            default -> encodeEndOfDay(frame);
        };
        Frame.putHeader(frame, 0, kind, bodyLength);
        return HEADER_LENGTH + bodyLength;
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
        int request = requireRequest(requestNumber);
        boolean hasBreak = state.sessions.isSet(sessionId, SessionTable.HAS_BREAK);
        int kind = requests.getInt(request, RequestTable.KIND);
        int order = requests.getInt(request, RequestTable.ORDER);
        if (kind != RequestTable.NEW) {
            return orders.isSet(order, OrderTable.IS_ENDED_UNSENT) || (hasBreak && kind == RequestTable.REPLACE);
        }
        return hasBreak
                || RequestTable.isExpired(requests.get(request, RequestTable.ARGUMENT), wallClockNs)
                || (orders.isSet(order, OrderTable.CANCEL_REASON) && isCancelWithholding(order));
    }

    @Override
    public int getOrderHandle(long requestNumber) {
        return requests.getInt(requests.findRow(sessionId, requestNumber), RequestTable.ORDER);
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

    private int encodeNewOrder(int request, byte[] frame) {
        int order = requests.getInt(request, RequestTable.ORDER);
        state.putNames(
                orders.getInt(order, OrderTable.POSITION),
                frame,
                HEADER_LENGTH + VenueNewOrderEncoder.accountEncodingOffset());
        putLong(
                frame,
                HEADER_LENGTH + VenueNewOrderEncoder.clientOrderIdEncodingOffset(),
                orders.get(order, OrderTable.ORDER_ID));
        putLong(
                frame,
                HEADER_LENGTH + VenueNewOrderEncoder.quantityEncodingOffset(),
                orders.get(order, OrderTable.QUANTITY));
        putLong(frame, HEADER_LENGTH + VenueNewOrderEncoder.priceEncodingOffset(), orders.get(order, OrderTable.PRICE));
        putInt(frame, HEADER_LENGTH + VenueNewOrderEncoder.tradingDayEncodingOffset(), state.group.getTradingDay());
        putShort(
                frame,
                HEADER_LENGTH + VenueNewOrderEncoder.strategyIdEncodingOffset(),
                orders.getInt(order, OrderTable.STRATEGY_ID));
        frame[HEADER_LENGTH + VenueNewOrderEncoder.sideEncodingOffset()] =
                (byte) orders.getSide(order).value();
        frame[HEADER_LENGTH + VenueNewOrderEncoder.timeInForceEncodingOffset()] =
                (byte) orders.getTimeInForce(order).value();
        return VenueNewOrderEncoder.BLOCK_LENGTH;
    }

    /** Writes the two IDs with which a cancel and a replace start, and returns the order's row. */
    private int encodeIds(int request, byte[] frame) {
        int order = requests.getInt(request, RequestTable.ORDER);
        putLong(
                frame,
                HEADER_LENGTH + VenueCancelOrderEncoder.clientOrderIdEncodingOffset(),
                state.getRequestId(request));
        putLong(
                frame,
                HEADER_LENGTH + VenueCancelOrderEncoder.orderIdEncodingOffset(),
                orders.get(order, OrderTable.ORDER_ID));
        return order;
    }

    private int encodeCancel(int request, byte[] frame) {
        int order = encodeIds(request, frame);
        putInt(frame, HEADER_LENGTH + VenueCancelOrderEncoder.tradingDayEncodingOffset(), state.group.getTradingDay());
        putShort(
                frame,
                HEADER_LENGTH + VenueCancelOrderEncoder.strategyIdEncodingOffset(),
                orders.getInt(order, OrderTable.STRATEGY_ID));
        return VenueCancelOrderEncoder.BLOCK_LENGTH;
    }

    private int encodeReplace(int request, byte[] frame) {
        int order = encodeIds(request, frame);
        int alias = requests.getInt(request, RequestTable.ARGUMENT);
        putLong(
                frame,
                HEADER_LENGTH + VenueReplaceOrderEncoder.quantityEncodingOffset(),
                state.aliases.get(alias, ReplaceChainTable.QUANTITY));
        putLong(
                frame,
                HEADER_LENGTH + VenueReplaceOrderEncoder.priceEncodingOffset(),
                state.aliases.get(alias, ReplaceChainTable.PRICE));
        putInt(frame, HEADER_LENGTH + VenueReplaceOrderEncoder.tradingDayEncodingOffset(), state.group.getTradingDay());
        putShort(
                frame,
                HEADER_LENGTH + VenueReplaceOrderEncoder.strategyIdEncodingOffset(),
                orders.getInt(order, OrderTable.STRATEGY_ID));
        return VenueReplaceOrderEncoder.BLOCK_LENGTH;
    }

    private int encodeEndOfDay(byte[] frame) {
        putInt(frame, HEADER_LENGTH + VenueEndOfDayEncoder.tradingDayEncodingOffset(), state.group.getTradingDay());
        return VenueEndOfDayEncoder.BLOCK_LENGTH;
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
