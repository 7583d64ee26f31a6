package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Encodes the outbound messages, field by field in the order of the specification's tables, and records them. */
final class ReportWriter {
    static final byte ORDER_LIVE = 'L';
    static final byte ORDER_DEAD = 'D';

    private static final long NANOSECONDS_PER_DAY = TimeUnit.DAYS.toNanos(1);

    private final ByteBuffer report = ByteBuffer.allocate(ReportLog.MAX_REPORT_LENGTH);
    private final SessionState sessionState;
    private long timestampNs;

    ReportWriter(SessionState sessionState) {
        this.sessionState = sessionState;
    }

    void setUnixTimeNs(long unixTimeNs) {
        timestampNs = Math.floorMod(unixTimeNs, NANOSECONDS_PER_DAY);
    }

    void writeSystemEvent(int sessionId, char eventCode) {
        beginReport('S').put((byte) eventCode);
        endReport(sessionId);
    }

    void writeAccepted(int sessionId, Request request, int bookIndex, long quantity, byte orderState) {
        beginReport('A').putInt((int) request.userRefNum);
        putTerms(request, bookIndex, quantity, orderState, Appendage.ALL_TAGS);
        endReport(sessionId);
    }

    void writeReplaced(OuchOrder target, Request request, long openQuantity, byte orderState) {
        request.side = target.side;
        request.symbol = target.symbol;
        request.capacity = target.capacity;
        request.crossType = target.crossType;
        if (target.firm != Appendage.DEFAULT_FIRM) {
            request.options.setValue(Appendage.FIRM, target.firm);
        }
        beginReport('U', target).putInt((int) request.userRefNum);
        putTerms(request, target.bookIndex, openQuantity, orderState, Appendage.REPLACED_TAGS);
        endReport(target.sessionId);
    }

    void writeCanceled(OuchOrder order, long decrement, char reason) {
        beginReport('C', order).putInt((int) decrement).put((byte) reason);
        endReport(order.sessionId);
    }

    /** The order was resting, and both orders of the prevented trade lose {@code decrement}. */
    void writeAiqCanceled(OuchOrder order, long decrement, long price) {
        beginReport('D', order)
                .putInt((int) decrement)
                .put((byte) 'Q')
                .putInt((int) decrement)
                .putLong(price)
                .put((byte) 'A')
                .put((byte) 'D');
        endReport(order.sessionId);
    }

    void writeExecuted(OuchOrder order, long quantity, long price, char liquidityFlag, long matchNumber) {
        beginReport('E', order)
                .putInt((int) quantity)
                .putLong(price)
                .put((byte) liquidityFlag)
                .putLong(matchNumber)
                .putShort((short) 0);
        endReport(order.sessionId);
    }

    void writeBrokenTrade(int sessionId, long userRefNum, long matchNumber, char reason, ClOrdId clOrdId) {
        clOrdId.encode(
                beginReport('B').putInt((int) userRefNum).putLong(matchNumber).put((byte) reason));
        endReport(sessionId);
    }

    void writeRejected(int sessionId, Request request, int rejectCode) {
        request.clOrdId.encode(beginReport('J').putInt((int) request.userRefNum).putShort((short) rejectCode));
        endReport(sessionId);
    }

    void writeCancelPending(OuchOrder order) {
        beginReport('P', order);
        endReport(order.sessionId);
    }

    void writeCancelReject(OuchOrder order) {
        beginReport('I', order);
        endReport(order.sessionId);
    }

    void writePriorityUpdate(OuchOrder order, long price) {
        beginReport('T', order)
                .putLong(price)
                .put((byte) 'Y')
                .putLong(sessionState.createOrderReference(order.bookIndex));
        endReport(order.sessionId);
    }

    void writeModified(OuchOrder order, byte side, long openQuantity) {
        beginReport('M', order).put(side).putInt((int) openQuantity);
        endReport(order.sessionId);
    }

    void writeRestated(OuchOrder order, char reason, Appendage options) {
        options.encode(beginReport('R', order).put((byte) reason), Appendage.ALL_TAGS);
        endReport(order.sessionId);
    }

    void writeQueryResponse(OuchAccount account) {
        beginReport('Q').putInt((int) account.getNextUserRefNum());
        endReport(account.sessionId);
    }

    void writeMassCancelResponse(int sessionId, Request request) {
        beginReport('X').putInt((int) request.userRefNum).putInt(request.firm).putLong(request.symbol);
        request.options.encode(report, Appendage.ALL_TAGS);
        endReport(sessionId);
    }

    /** Order Accepted and Order Replaced are alike from the side on. */
    private void putTerms(Request request, int bookIndex, long quantity, byte orderState, int tags) {
        report.put(request.side)
                .putInt((int) quantity)
                .putLong(request.symbol)
                .putLong(request.price)
                .put(request.timeInForce)
                .put(request.display)
                .putLong(sessionState.createOrderReference(bookIndex))
                .put(request.capacity)
                .put(request.sweepEligibility)
                .put(request.crossType)
                .put(orderState);
        request.clOrdId.encode(report);
        request.options.encode(report, tags);
    }

    private ByteBuffer beginReport(char type, OuchOrder order) {
        return beginReport(type).putInt((int) order.userRefNum);
    }

    private ByteBuffer beginReport(char type) {
        return report.clear().put((byte) type).putLong(timestampNs);
    }

    private void endReport(int sessionId) {
        sessionState.recordReport(sessionId, report.flip());
    }
}
