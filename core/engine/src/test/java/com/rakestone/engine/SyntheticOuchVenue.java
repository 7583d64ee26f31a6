package com.rakestone.engine;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunWriter;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.Reason;
import java.util.BitSet;
import java.util.function.Consumer;

/** Answers one OUCH session of a {@link SyntheticLoad}, without allocating. */
final class SyntheticOuchVenue {
    private final Engine engine;
    private final VenueQueue queue;
    private final OuchRunWriter run;
    private final Consumer<OuchRunWriter> runHandler;
    private final OuchReport report = new OuchReport();
    private final VenueDetails orderDetails = new VenueDetails().setValues("123456789", "", 1, "");
    private final VenueDetails timeDetails = new VenueDetails().setValues("", "", 1, "");
    private final long[] request = RequestRecord.allocateRecords(1);

    // By the order's row.
    private final int[] userRefNums;
    private final BitSet filledOrders;

    /** The response to the login's query is report 1. */
    private long lastSequence = 1;

    private long lastNumber;

    SyntheticOuchVenue(Engine engine, int sessionId, int maxOrderCount, Consumer<OuchRunWriter> runHandler) {
        this.engine = engine;
        this.runHandler = runHandler;
        queue = engine.getVenueQueue(sessionId);
        run = new OuchRunWriter(sessionId);
        userRefNums = new int[maxOrderCount];
        filledOrders = new BitSet(maxOrderCount);
    }

    void answerRequests() {
        for (long number = queue.findNextRequestNumber(lastNumber);
                number != VenueQueue.NO_REQUEST;
                number = queue.findNextRequestNumber(number)) {
            queue.copyRequest(number, request, 0);
            answerRequest(RequestRecord.getKind(request, 0), RequestRecord.getOrderHandle(request, 0));
            lastNumber = number;
        }
        flushRun();
    }

    /** An order's only fill takes {@code SyntheticLoad.FILL_QUANTITY}, and its cancel follows. */
    void fillOrder(int strategyId, long orderId, long price) {
        int order = engine.getState().orders.findRow(strategyId, orderId);
        filledOrders.set(order);
        report.price = price;
        report.matchNumber = 1_000_000_000 + lastSequence;
        appendReport(OuchReport.EXECUTED, 'A', userRefNums[order], SyntheticLoad.FILL_QUANTITY, timeDetails);
        flushRun();
    }

    private void answerRequest(int kind, int order) {
        if (kind == RequestRecord.CANCEL) {
            long shares = SyntheticLoad.QUANTITY - (filledOrders.get(order) ? SyntheticLoad.FILL_QUANTITY : 0);
            filledOrders.clear(order);
            appendReport(OuchReport.CANCELED, Reason.CANCEL_REQUESTED.value(), userRefNums[order], shares, timeDetails);
            return;
        }
        report.originalUserRefNum = userRefNums[order];
        report.strategyId = RequestRecord.getStrategyId(request, 0);
        report.clientOrderId = RequestRecord.getClientOrderId(request, 0);
        report.price = RequestRecord.getPrice(request, 0);
        userRefNums[order] = (int) RequestRecord.getVenueNumber(request, 0);
        int type = kind == RequestRecord.NEW ? OuchReport.ACCEPTED : OuchReport.REPLACED;
        appendReport(type, 'L', userRefNums[order], SyntheticLoad.QUANTITY, orderDetails);
    }

    private void appendReport(int type, int code, long userRefNum, long shares, VenueDetails details) {
        report.type = type;
        report.code = code;
        report.userRefNum = userRefNum;
        report.shares = shares;
        lastSequence++;
        while (!run.tryAppendReport(lastSequence, report, details)) {
            flushRun();
        }
    }

    private void flushRun() {
        if (!run.isEmpty()) {
            runHandler.accept(run);
            run.clear();
        }
    }
}
