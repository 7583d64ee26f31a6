package com.rakestone.warmup;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunWriter;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.OuchControlEntryEncoder;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.OuchReportRunEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.collections.Long2LongHashMap;

/** Logs in, and answers with the entries of the OUCH adapter. */
final class OuchReplayVenue implements ReplayVenue {
    private final WarmUpEngine target;
    private final int sessionId;
    private final VenueQueue queue;
    private final OuchRunWriter run;
    private final OuchReport report = new OuchReport();
    private final VenueDetails details = new VenueDetails().setValues("1234567890", "", 1, "");
    private final long[] request = RequestRecord.allocateRecords(1);

    // By each open order's current UserRefNum.
    private final Long2LongHashMap filledShares = new Long2LongHashMap(0);

    private final Long2LongHashMap openShares = new Long2LongHashMap(0);
    private long lastSequence;
    private long lastNumber;

    OuchReplayVenue(WarmUpEngine target, int sessionId) {
        this.target = target;
        this.sessionId = sessionId;
        queue = target.engine.getVenueQueue(sessionId);
        run = new OuchRunWriter(sessionId);
        appendControl(OuchControlType.CONNECT);
        appendControl(OuchControlType.LOGIN_ACCEPTED);
        appendReport(OuchReport.QUERY_RESPONSE, 1, 0);
        appendRun();
        target.applyBatch();
    }

    @Override
    public void appendAnswers() {
        for (long number = queue.findNextRequestNumber(lastNumber);
                number != VenueQueue.NO_REQUEST;
                number = queue.findNextRequestNumber(number)) {
            queue.copyRequest(number, request, 0);
            answerRequest();
            lastNumber = number;
        }
        appendRun();
    }

    private void answerRequest() {
        int kind = RequestRecord.getKind(request, 0);
        long userRefNum = RequestRecord.getVenueNumber(request, 0);
        long original = RequestRecord.getTargetVenueNumber(request, 0);
        report.strategyId = RequestRecord.getStrategyId(request, 0);
        report.clientOrderId = RequestRecord.getClientOrderId(request, 0);
        report.price = RequestRecord.getPrice(request, 0);
        report.originalUserRefNum = original;
        report.code = kind == RequestRecord.CANCEL ? Reason.CANCEL_REQUESTED.value() : 'L';
        if (kind == RequestRecord.NEW && ReplayVenue.isImmediate(report.clientOrderId)) {
            endImmediateOrder(userRefNum);
            return;
        }
        long previousShares = openShares.remove(original);
        long filled = kind == RequestRecord.NEW
                ? ReplayVenue.getFilledQuantity(report.clientOrderId)
                : filledShares.remove(original);
        long shares = RequestRecord.getQuantity(request, 0) - filled;
        if (kind == RequestRecord.CANCEL) {
            appendReport(OuchReport.CANCELED, original, previousShares);
            return;
        }
        openShares.put(userRefNum, shares);
        appendReport(
                kind == RequestRecord.NEW ? OuchReport.ACCEPTED : OuchReport.REPLACED,
                userRefNum,
                kind == RequestRecord.NEW ? shares + filled : shares);
        if (filled > 0) {
            filledShares.put(userRefNum, filled);
        }
        if (filled > 0 && kind == RequestRecord.NEW) {
            report.matchNumber = lastSequence;
            appendReport(OuchReport.EXECUTED, userRefNum, filled);
        }
    }

    private void endImmediateOrder(long userRefNum) {
        long shares = RequestRecord.getQuantity(request, 0);
        appendReport(OuchReport.ACCEPTED, userRefNum, shares);
        if (ReplayVenue.isFilledCompletely(report.clientOrderId)) {
            report.matchNumber = lastSequence;
            appendReport(OuchReport.EXECUTED, userRefNum, shares);
        } else {
            report.code = Reason.IOC_EXPIRED.value();
            appendReport(OuchReport.CANCELED, userRefNum, shares);
        }
    }

    private void appendControl(OuchControlType type) {
        target.appendEntry(new OuchControlEntryEncoder())
                .epoch(WarmUpEngine.EPOCH)
                .logonNumber(1)
                .sequence(1)
                .sessionId(sessionId)
                .type(type)
                .venueSession("WARM_UP");
    }

    private void appendReport(int type, long userRefNum, long shares) {
        report.type = type;
        report.userRefNum = userRefNum;
        report.shares = shares;
        lastSequence++;
        while (!run.tryAppendReport(lastSequence, report, details)) {
            appendRun();
        }
    }

    private void appendRun() {
        if (!run.isEmpty()) {
            target.appendEntry(OuchReportRunEntryEncoder.TEMPLATE_ID, run.getBytes(), run.getLength());
            run.clear();
        }
    }
}
