package com.rakestone.gateway.adapters.ouch;

import com.rakestone.config.OuchVenueSettings;
import com.rakestone.gateway.session.RequestStream;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.RequestRecord;

/**
 * Writes one connection's unanswered requests, in the order of their numbers. It skips a withheld order or replace, whose
 * exposure stays reserved until the venue consumes that number or a higher one. If no new order follows to do so, a void
 * order does. It also precedes the next cancel or replace, which would otherwise miss an order that an earlier primary
 * delivers late.
 */
final class RequestSender {
    /** Each cancel behind a throttle makes the engine stage check the whole stream, so it holds only 20 ms of requests. */
    private static final int STREAM_FILLS_PER_SECOND = 50;

    private final SessionJournal journal;
    private final RequestStream stream;
    private final RequestEncoder encoder;
    private final MessagePacer pacer;
    private final PacketBuffers buffers;
    private final boolean announcesDay;

    /** The last skipped number, if no later order has been written; otherwise 0. */
    private long skippedUserRefNum;

    private long lastOrderUserRefNum;
    private int announcedDay;

    RequestSender(
            SessionJournal journal,
            RequestEncoder encoder,
            MessagePacer pacer,
            PacketBuffers buffers,
            OuchVenueSettings settings) {
        int maxRequestsPerSecond = settings.maxRequestsPerSecond();
        announcesDay = settings.announceTradingDay();
        this.journal = journal;
        this.encoder = encoder;
        this.pacer = pacer;
        this.buffers = buffers;
        stream = journal.openRequestStream(
                0, maxRequestsPerSecond > 0 ? maxRequestsPerSecond / STREAM_FILLS_PER_SECOND : Integer.MAX_VALUE);
    }

    boolean hasRequests() {
        return skippedUserRefNum != 0 || stream.getHead() != stream.getTail();
    }

    /** Returns the number of the last new or void order written, which the venue must answer; or 0. */
    long getLastOrderUserRefNum() {
        return lastOrderUserRefNum;
    }

    /** Encodes what the throttle and the empty output buffer take. Returns the number of requests written or skipped. */
    int encodeRequests(long nowNs, long wallClockNs) {
        long head = stream.getHead();
        long tail = stream.getTail();
        encoder.setReferenceData(journal.getReferenceData());
        long position = head;
        while (position < tail && buffers.hasOutputSpace() && pacer.mayWrite(nowNs)) {
            position += tryConsumeRecord(stream.getWords(), stream.getOffset(position), wallClockNs) ? 1 : 0;
        }
        stream.setHead(position);
        if (position == tail && skippedUserRefNum != 0 && pacer.mayWrite(nowNs)) {
            encodeVoidOrder(skippedUserRefNum);
        }
        return (int) (position - head);
    }

    /** Returns false if it has written a void order instead, which must precede the record. */
    private boolean tryConsumeRecord(long[] words, int record, long wallClockNs) {
        int kind = RequestRecord.getKind(words, record);
        long userRefNum = RequestRecord.getVenueNumber(words, record);
        if (kind == RequestRecord.END_OF_DAY) {
            return true;
        } else if (RequestRecord.isWithheld(words, record, wallClockNs)) {
            skippedUserRefNum = kind == RequestRecord.CANCEL ? skippedUserRefNum : userRefNum;
            return true;
        } else if (kind != RequestRecord.NEW && skippedUserRefNum != 0) {
            encodeVoidOrder(skippedUserRefNum);
            return false;
        }
        if (kind == RequestRecord.CANCEL) {
            encodeCancel(userRefNum, RequestRecord.getTargetVenueNumber(words, record));
            return true;
        }
        announceDay(RequestRecord.getTradingDay(words, record));
        int endOffset = encoder.putOrder(words, record, buffers.output, buffers.outputLength);
        if (endOffset == buffers.outputLength) {
            skippedUserRefNum = userRefNum;
        } else {
            recordMessage(endOffset, kind == RequestRecord.NEW ? userRefNum : 0);
            if (journal.traffic.isSampleDue() && kind == RequestRecord.NEW) {
                journal.traffic.startSample(
                        RequestRecord.getStrategyId(words, record), RequestRecord.getClientOrderId(words, record));
            }
        }
        return true;
    }

    private void announceDay(int tradingDay) {
        if (announcesDay && tradingDay != announcedDay) {
            announcedDay = tradingDay;
            buffers.outputLength =
                    SoupBinTcp.putDebugText(buffers.output, buffers.outputLength, "trading day " + tradingDay);
        }
    }

    /** A cancel without a target is the barrier of a reset. */
    private void encodeCancel(long userRefNum, long targetUserRefNum) {
        if (targetUserRefNum == 0) {
            encodeVoidOrder(userRefNum);
        } else {
            recordMessage(RequestEncoder.putCancel(targetUserRefNum, buffers.output, buffers.outputLength), 0);
        }
    }

    private void encodeVoidOrder(long userRefNum) {
        recordMessage(encoder.putVoidOrder(userRefNum, buffers.output, buffers.outputLength), userRefNum);
    }

    private void recordMessage(int endOffset, long orderUserRefNum) {
        buffers.outputLength = endOffset;
        pacer.recordWrite(orderUserRefNum);
        if (orderUserRefNum != 0) {
            lastOrderUserRefNum = orderUserRefNum;
            skippedUserRefNum = 0;
        }
    }
}
