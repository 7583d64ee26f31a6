package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.putInt;
import static com.rakestone.protocol.ReportRunFormat.ANSWER_FLAG;
import static com.rakestone.protocol.ReportRunFormat.DETAIL_MASK;
import static com.rakestone.protocol.ReportRunFormat.DETAIL_SHIFT;
import static com.rakestone.protocol.ReportRunFormat.ID_LENGTH_SHIFT;
import static com.rakestone.protocol.ReportRunFormat.MAX_RECORD_LENGTH;
import static com.rakestone.protocol.ReportRunFormat.MAX_REPORT_COUNT;
import static com.rakestone.protocol.ReportRunFormat.TYPE_MASK;
import static com.rakestone.protocol.ReportRunFormat.TYPE_SHIFT;
import static com.rakestone.protocol.TrimmedValues.LENGTH_BIT_COUNT;

import com.rakestone.protocol.sbe.ReportRunEntryEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds the body of one session's ReportRunEntry, in the {@link ReportRunFormat}. */
public final class ReportRunWriter {
    /** Fits the shortest batch that a journal may be configured with. */
    public static final int MAX_BODY_LENGTH = 448;

    public static final int MAX_REPORT_COUNT = ReportRunFormat.MAX_REPORT_COUNT;

    private final byte[] bytes = new byte[MAX_BODY_LENGTH];
    private final ReportRunEntryEncoder header = new ReportRunEntryEncoder().wrap(new UnsafeBuffer(bytes), 0);
    private int length;
    private int reportCount;
    private int tradingDay;
    private long nextSequence;

    /** 0 until the run has an answer. */
    private long nextRequestNumber;

    /** See {@link VenueReport#hasOrderedAnswers}. */
    public ReportRunWriter(int sessionId, boolean hasOrderedAnswers) {
        header.sessionId(sessionId).hasOrderedAnswers((short) (hasOrderedAnswers ? 1 : 0));
    }

    /** Returns false for an execution that only an ExecutionReportEntry can hold. */
    public static boolean isEncodable(VenueReport report) {
        return !report.isExecution
                || (VenueReport.isExecutionType(report.typeCode) && report.accountId >= 0 && report.symbolId >= 0);
    }

    /** Returns false if the run is full or {@code report} does not continue it. An empty run takes any encodable report. */
    public boolean tryAppendReport(VenueReport report) {
        long requestNumber = report.isExecution ? 0 : report.requestNumber;
        if (reportCount == 0) {
            startRun(report);
        } else if (isFull() || !isContinuation(report, requestNumber)) {
            return false;
        }
        if (requestNumber != 0) {
            if (nextRequestNumber == 0) {
                header.firstRequestNumber(requestNumber);
            }
            nextRequestNumber = requestNumber + 1;
        }
        appendRecord(report, requestNumber == 0 ? 0 : ANSWER_FLAG);
        nextSequence++;
        // After a negative number, nextRequestNumber could be 0, so such a report ends the run.
        reportCount = requestNumber < 0 ? MAX_REPORT_COUNT : reportCount + 1;
        return true;
    }

    public boolean isEmpty() {
        return reportCount == 0;
    }

    /** The body starts at offset 0. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        reportCount = 0;
    }

    private boolean isFull() {
        return reportCount == MAX_REPORT_COUNT || length > MAX_BODY_LENGTH - MAX_RECORD_LENGTH;
    }

    private boolean isContinuation(VenueReport report, long requestNumber) {
        return report.sequence == nextSequence
                && report.tradingDay == tradingDay
                && (requestNumber == nextRequestNumber || requestNumber == 0 || nextRequestNumber == 0);
    }

    private void startRun(VenueReport report) {
        header.firstSequence(report.sequence).firstRequestNumber(0).tradingDay(report.tradingDay);
        length = ReportRunEntryEncoder.BLOCK_LENGTH;
        tradingDay = report.tradingDay;
        nextSequence = report.sequence;
        nextRequestNumber = 0;
    }

    private void appendRecord(VenueReport report, int answerFlag) {
        boolean hasValidType = report.isExecution == VenueReport.isExecutionType(report.typeCode);
        int type = hasValidType ? Math.min(report.typeCode, TYPE_MASK) : TYPE_MASK;
        int detail = Math.min(report.isExecution ? report.sideCode : report.reasonCode, DETAIL_MASK);
        int offset = length;
        length += Integer.BYTES;
        int idLengthCode = appendValue(report.orderId);
        putInt(
                bytes,
                offset,
                report.strategyId
                        | type << TYPE_SHIFT
                        | detail << DETAIL_SHIFT
                        | answerFlag
                        | idLengthCode << ID_LENGTH_SHIFT);
        if (report.isExecution) {
            appendExecution(report);
        }
    }

    private void appendExecution(VenueReport report) {
        int offset = length;
        length += Integer.BYTES;
        int lengthCodes = appendValue(report.clientOrderId ^ report.orderId);
        lengthCodes |= appendValue(report.executionId) << LENGTH_BIT_COUNT;
        lengthCodes |= appendValue(report.quantity) << (2 * LENGTH_BIT_COUNT);
        lengthCodes |= appendValue(report.price) << (3 * LENGTH_BIT_COUNT);
        lengthCodes |= appendValue(report.accountId) << (4 * LENGTH_BIT_COUNT);
        lengthCodes |= appendValue(report.symbolId) << (5 * LENGTH_BIT_COUNT);
        putInt(bytes, offset, lengthCodes);
    }

    /** Returns the value's length - 1. */
    private int appendValue(long value) {
        int lengthCode = TrimmedValues.putValue(bytes, length, value);
        length += lengthCode + 1;
        return lengthCode;
    }
}
