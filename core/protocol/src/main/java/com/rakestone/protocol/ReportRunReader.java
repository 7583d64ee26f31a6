package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;
import static com.rakestone.protocol.ReportRunFormat.ANSWER_FLAG;
import static com.rakestone.protocol.ReportRunFormat.DETAIL_MASK;
import static com.rakestone.protocol.ReportRunFormat.DETAIL_SHIFT;
import static com.rakestone.protocol.ReportRunFormat.ID_LENGTH_SHIFT;
import static com.rakestone.protocol.ReportRunFormat.MAX_REPORT_COUNT;
import static com.rakestone.protocol.ReportRunFormat.TYPE_MASK;
import static com.rakestone.protocol.ReportRunFormat.TYPE_SHIFT;
import static com.rakestone.protocol.TrimmedValues.LENGTH_BIT_COUNT;

import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Iterates over the reports of a ReportRunEntry. It reads no byte outside the body, whatever the body contains. */
public final class ReportRunReader {

    /** Overwritten by each {@link #readReport}. */
    public final VenueReport report = new VenueReport();

    private int offset;
    private int endOffset;
    private int reportCount;
    private long nextRequestNumber;

    /** Returns the fields of each well-formed report in the entry at {@code frameOffset}, for people. */
    public static List<Map<String, Object>> describeReports(DirectBuffer buffer, int frameOffset) {
        int bodyLength = Frame.getBodyLength(buffer, frameOffset);
        byte[] body = new byte[Math.max(bodyLength, ReportRunEntryDecoder.BLOCK_LENGTH)];
        buffer.getBytes(frameOffset + Frame.HEADER_LENGTH, body, 0, bodyLength);
        ReportRunReader reader = new ReportRunReader();
        reader.startRun(body, 0, body.length);
        List<Map<String, Object>> reports = new ArrayList<>();
        while (reader.readReport(body)) {
            reports.add(reader.report.describeFields());
        }
        return reports;
    }

    /** {@code bodyLength} must be at least the block length of the entry. */
    public void startRun(byte[] bytes, int bodyOffset, int bodyLength) {
        report.sequence = getLong(bytes, bodyOffset + ReportRunEntryDecoder.firstSequenceEncodingOffset()) - 1;
        report.tradingDay = getInt(bytes, bodyOffset + ReportRunEntryDecoder.tradingDayEncodingOffset());
        report.sessionId = getUnsignedShort(bytes, bodyOffset + ReportRunEntryDecoder.sessionIdEncodingOffset());
        report.hasOrderedAnswers = bytes[bodyOffset + ReportRunEntryDecoder.hasOrderedAnswersEncodingOffset()] != 0;
        nextRequestNumber = getLong(bytes, bodyOffset + ReportRunEntryDecoder.firstRequestNumberEncodingOffset());
        offset = bodyOffset + ReportRunEntryDecoder.BLOCK_LENGTH;
        endOffset = bodyOffset + bodyLength;
        reportCount = 0;
    }

    /** Decodes the next record of the array given to {@link #startRun}. Returns false if there is no complete one. */
    public boolean readReport(byte[] bytes) {
        if (offset + Integer.BYTES >= endOffset || reportCount == MAX_REPORT_COUNT) {
            return false;
        }
        int header = getInt(bytes, offset);
        offset += Integer.BYTES;
        reportCount++;
        report.sequence++;
        report.strategyId = (char) header;
        report.typeCode = (header >>> TYPE_SHIFT) & TYPE_MASK;
        report.orderId = readValue(bytes, header >>> ID_LENGTH_SHIFT);
        report.isExecution = VenueReport.isExecutionType(report.typeCode);
        if (report.isExecution) {
            report.sideCode = (header >>> DETAIL_SHIFT) & DETAIL_MASK;
            readExecution(bytes);
        } else {
            report.reasonCode = (header >>> DETAIL_SHIFT) & DETAIL_MASK;
            report.requestNumber = (header & ANSWER_FLAG) == 0 ? 0 : nextRequestNumber++;
        }
        return offset <= endOffset;
    }

    /** After {@link #readReport} has returned false, returns whether the run was well-formed. */
    public boolean isAtEnd() {
        return offset == endOffset;
    }

    private void readExecution(byte[] bytes) {
        int lengthCodes = (int) readValue(bytes, Integer.BYTES - 1);
        report.clientOrderId = readValue(bytes, lengthCodes) ^ report.orderId;
        report.executionId = readValue(bytes, lengthCodes >>> LENGTH_BIT_COUNT);
        report.quantity = readValue(bytes, lengthCodes >>> (2 * LENGTH_BIT_COUNT));
        report.price = readValue(bytes, lengthCodes >>> (3 * LENGTH_BIT_COUNT));
        report.accountId = (int) readValue(bytes, lengthCodes >>> (4 * LENGTH_BIT_COUNT));
        report.symbolId = (int) readValue(bytes, lengthCodes >>> (5 * LENGTH_BIT_COUNT));
    }

    /** Loads the eight bytes that end with the value. The entry's fields precede every value, so they are in the body. */
    private long readValue(byte[] bytes, int lengthCode) {
        int length = TrimmedValues.getLength(lengthCode);
        offset += length;
        return TrimmedValues.getValue(bytes, Math.min(offset, endOffset), length);
    }
}
