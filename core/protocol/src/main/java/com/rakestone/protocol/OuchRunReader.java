package com.rakestone.protocol;

import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Iterates over the reports of an OuchReportRunEntry. It reads no byte outside the body, whatever the body contains. */
public final class OuchRunReader {
    /** Overwritten by each {@link #readReport}. */
    public final OuchReport report = new OuchReport();

    private long sequence;
    private int offset;
    private int endOffset;
    private int reportCount;

    /** Returns the fields of each well-formed report in the entry at {@code frameOffset}, for people. */
    public static List<Map<String, Object>> describeReports(DirectBuffer buffer, int frameOffset) {
        int bodyLength = Frame.getBodyLength(buffer, frameOffset);
        byte[] body = new byte[Math.max(bodyLength, OuchReportRunEntryDecoder.BLOCK_LENGTH)];
        buffer.getBytes(frameOffset + Frame.HEADER_LENGTH, body, 0, bodyLength);
        OuchRunReader reader = new OuchRunReader();
        reader.startRun(body, 0, body.length);
        List<Map<String, Object>> reports = new ArrayList<>();
        while (reader.readReport(body)) {
            reports.add(reader.report.describeFields(body));
        }
        return reports;
    }

    /** Returns the session ID. {@code bodyLength} must be at least the block length of the entry. */
    public int startRun(byte[] bytes, int bodyOffset, int bodyLength) {
        sequence =
                LittleEndian.getLong(bytes, bodyOffset + OuchReportRunEntryDecoder.firstSequenceEncodingOffset()) - 1;
        offset = bodyOffset + OuchReportRunEntryDecoder.BLOCK_LENGTH;
        endOffset = bodyOffset + bodyLength;
        reportCount = 0;
        return LittleEndian.getUnsignedShort(bytes, bodyOffset + OuchReportRunEntryDecoder.sessionIdEncodingOffset());
    }

    /** Decodes the next record of the array given to {@link #startRun}. Returns false if there is no valid one. */
    public boolean readReport(byte[] bytes) {
        int nextOffset = offset == endOffset || reportCount == ReportRunWriter.MAX_REPORT_COUNT
                ? -1
                : report.decodeRecord(bytes, offset, endOffset);
        if (nextOffset < 0) {
            return false;
        }
        offset = nextOffset;
        reportCount++;
        sequence++;
        return true;
    }

    /** Returns the SoupBinTCP sequence number of {@link #report}. */
    public long getSequence() {
        return sequence;
    }

    /** After {@link #readReport} has returned false, returns whether the run was well-formed. */
    public boolean isAtEnd() {
        return offset == endOffset;
    }
}
