package com.rakestone.engine.order;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.EventType;

/** Books the next report of a session, if it accepts or cancels an open order in answer to the next request. */
public final class AnswerPath extends FastPath {
    private static final int ACCEPTED = EventType.ACCEPTED.value();
    private static final int CANCELED = EventType.CANCELED.value();

    private final StateImages images;

    public AnswerPath(State state, EventPublisher events, StateImages images) {
        super(state, events);
        this.images = images;
    }

    public boolean tryBookAnswer(VenueReport report) {
        int sessionId = report.sessionId;
        int strategyId = report.strategyId;
        if (report.isExecution
                || !sessions.isConfigured(sessionId)
                || report.tradingDay != group.getTradingDay()
                || !group.isVersionActive(Versions.V2)) {
            return false;
        }
        int request = requests.findRow(sessionId, report.requestNumber);
        int order = RequestTable.ORDER.getInt(requests.getWords(), RequestTable.STRIDE.getOffset(request));
        long[] sessionWords = sessions.getWords();
        long session = SESSIONS.getOffset(sessionId);
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        if (report.sequence != SessionTable.LAST_REPORT_SEQUENCE.get(sessionWords, session) + 1
                || report.requestNumber != SessionTable.LAST_ANSWERED_NUMBER.get(sessionWords, session) + 1
                || !OrderTable.IS_OPEN.isSet(words, offset)
                || OrderTable.ORDER_ID.get(words, offset) != report.orderId
                || OrderTable.STRATEGY_ID.get(words, offset) != strategyId) {
            return false;
        }
        int kind = RequestTable.KIND.getInt(requests.getWords(), RequestTable.STRIDE.getOffset(request));
        if (report.typeCode == ACCEPTED && kind == RequestTable.NEW && report.reasonCode == NO_REASON) {
            orders.preserveRow(order);
            orders.endWrite(order, OrderTable.UNANSWERED_COUNT.add(words, offset, -1));
            StrategyTable.UNANSWERED_ADMISSION_COUNT.add(strategies.getWords(), STRATEGIES.getOffset(strategyId), -1);
            events.publishRecord(
                    EventRecord.createHeader(strategyId, ACCEPTED, NO_REASON),
                    report.orderId,
                    0,
                    0,
                    0,
                    EventHistory.NOT_FOUND);
        } else if (report.typeCode == CANCELED && kind == RequestTable.CANCEL && tryDeleteOrder(order)) {
            SessionTable.UNANSWERED_CANCEL_COUNT.add(sessionWords, session, -1);
        } else {
            return false;
        }
        SessionTable.LAST_REPORT_SEQUENCE.setWord(sessionWords, session, report.sequence);
        SessionTable.LAST_ANSWERED_NUMBER.setWord(sessionWords, session, report.requestNumber);
        requests.removeRequest(request, sessionId, report.requestNumber);
        return true;
    }

    /** Declines unless the cancel is the order's only unanswered request, and its account is within its limits. */
    private boolean tryDeleteOrder(int order) {
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        int accountId = OrderTable.ACCOUNT_ID.getInt(words, offset);
        if (OrderTable.UNANSWERED_COUNT.get(words, offset) != 1
                || AccountTable.IS_OVER_LIMIT.isSet(accounts.getWords(), ACCOUNTS.getOffset(accountId))) {
            return false;
        }
        images.preserveOrder(order);
        boolean hasExtension = OrderTable.HAS_EXTENSION.isSet(words, offset);
        int strategyId = OrderTable.STRATEGY_ID.getInt(words, offset);
        StrategyTable.OPEN_ORDER_COUNT.add(strategies.getWords(), STRATEGIES.getOffset(strategyId), -1);
        group.add(GroupTable.OPEN_ORDER_COUNT, -1);
        state.orderScopes.removeOrder(order);
        addReservation(
                accountId,
                OrderTable.POSITION.getInt(words, offset),
                OrderTable.ATTRIBUTES.get(words, offset),
                -OrderTable.RESERVED_QUANTITY.get(words, offset),
                OrderTable.VALUATION_PRICE.get(words, offset),
                0);
        events.publishRecord(
                EventRecord.createHeader(strategyId, CANCELED, OrderTable.CANCEL_REASON.getInt(words, offset)),
                hasExtension ? orders.getCurrentId(order) : OrderTable.ORDER_ID.get(words, offset),
                hasExtension ? orders.getOpenQuantity(order) : OrderTable.QUANTITY.get(words, offset),
                0,
                0,
                EventHistory.NOT_FOUND);
        if (hasExtension) {
            state.replaceChains.deleteChain(order);
        }
        orders.deleteOrder(order);
        return true;
    }
}
