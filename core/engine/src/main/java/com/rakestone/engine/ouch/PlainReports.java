package com.rakestone.engine.ouch;

import static com.rakestone.engine.ouch.OuchOrderTable.LAST_USER_REF_NUM;
import static com.rakestone.engine.ouch.OuchOrderTable.OPEN_SHARES;
import static com.rakestone.engine.ouch.OuchSessionTable.ANSWERED_CANCEL_NUMBER;
import static com.rakestone.engine.ouch.OuchSessionTable.CONSUMED_NUMBER;
import static com.rakestone.engine.ouch.OuchSessionTable.NUMBER_BASE;
import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Reason;

/**
 * Books the two usual reports in fewer instructions than {@link OrderReports}, with the same result: an acceptance with
 * the terms as sent, and the answer to an order's only unanswered request if that is a cancel.
 */
final class PlainReports {
    private static final int CANCEL_REQUESTED = Reason.CANCEL_REQUESTED.value();

    private final State state;
    private final RequestTable requests;
    private final OuchSessionTable sessions;
    private final OuchOrderTable orders;
    private final EventPublisher events;
    private final ReportEntries reports;

    PlainReports(EngineServices services, OuchTables tables, ReportEntries reports) {
        this.reports = reports;
        state = services.state();
        requests = state.requests;
        sessions = tables.sessions;
        orders = tables.orders;
        events = services.events();
    }

    /** Must be true for {@link #tryApplyReport}. Any other report can change it. */
    boolean isPlainSession(int sessionId) {
        return reports.isPlainSession(sessionId);
    }

    /** Returns false, and changes nothing, for any other report. {@code bytes} has its details. */
    boolean tryApplyReport(int sessionId, OuchReport report, byte[] bytes) {
        if (report.type == OuchReport.ACCEPTED) {
            return tryAcceptOrder(sessionId, report, bytes);
        }
        return report.type == OuchReport.CANCELED
                && report.code == CANCEL_REQUESTED
                && tryConfirmCancel(sessionId, report, bytes);
    }

    private boolean tryAcceptOrder(int sessionId, OuchReport report, byte[] bytes) {
        long[] sessionWords = sessions.getWords();
        long session = OuchSessionTable.STRIDE.getOffset(sessionId);
        long number = NUMBER_BASE.get(sessionWords, session) + report.userRefNum;
        int request = requests.locateRow(sessionId, number);
        int order = RequestTable.ORDER.getInt(requests.getWords(), REQUESTS.getOffset(request));
        long[] words = state.orders.getWords();
        long offset = ORDERS.getOffset(order);
        long consumedNumber = CONSUMED_NUMBER.get(sessionWords, session);
        if (RequestTable.KIND.get(requests.getWords(), REQUESTS.getOffset(request)) != RequestTable.NEW
                || OrderTable.ORDER_ID.get(words, offset) != report.clientOrderId
                || OrderTable.STRATEGY_ID.get(words, offset) != report.strategyId
                || OrderTable.QUANTITY.get(words, offset) != report.shares
                || OrderTable.PRICE.get(words, offset) != report.price
                || report.code == OuchReport.DEAD
                || state.symbols.getScaleCode(OrderTerms.getSymbolId(OrderTable.ATTRIBUTES.get(words, offset)))
                        != Scale.DEFAULT_CODE
                || orders.getOpenShares(order) != report.shares
                || (number != consumedNumber + 1 && number != requests.findNextNumber(sessionId, consumedNumber))) {
            return false;
        }
        CONSUMED_NUMBER.setWord(sessionWords, session, number);
        events.attachEncodedDetails(EventRecord.ACCEPTED, bytes, report.detailsOffset);
        reports.applyPlainAnswer(sessionId, number, request, RequestTable.NEW, order);
        return true;
    }

    private boolean tryConfirmCancel(int sessionId, OuchReport report, byte[] bytes) {
        long[] sessionWords = sessions.getWords();
        long session = OuchSessionTable.STRIDE.getOffset(sessionId);
        int order = orders.findOrder(sessionId, report.userRefNum);
        long row = OuchOrderTable.STRIDE.getOffset(order);
        long number = NUMBER_BASE.get(sessionWords, session) + LAST_USER_REF_NUM.get(orders.getWords(), row);
        int request = requests.locateRow(sessionId, number);
        if (OrderTable.UNANSWERED_COUNT.get(state.orders.getWords(), ORDERS.getOffset(order)) != 1
                || OPEN_SHARES.get(orders.getWords(), row) != report.shares
                || RequestTable.KIND.get(requests.getWords(), REQUESTS.getOffset(request)) != RequestTable.CANCEL) {
            return false;
        }
        ANSWERED_CANCEL_NUMBER.setWord(
                sessionWords, session, Math.max(number, ANSWERED_CANCEL_NUMBER.get(sessionWords, session)));
        orders.removeOrder(order);
        events.attachEncodedDetails(EventRecord.CANCELED, bytes, report.detailsOffset);
        reports.applyPlainAnswer(sessionId, number, request, RequestTable.CANCEL, order);
        return true;
    }
}
