package com.rakestone.protocol;

import com.rakestone.protocol.sbe.OuchReportRunEntryEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds the body of one session's OuchReportRunEntry. */
public final class OuchRunWriter {
    private final byte[] bytes = new byte[ReportRunWriter.MAX_BODY_LENGTH];
    private final OuchReportRunEntryEncoder header = new OuchReportRunEntryEncoder().wrap(new UnsafeBuffer(bytes), 0);
    private int length;
    private int reportCount;

    public OuchRunWriter(int sessionId) {
        header.sessionId(sessionId);
    }

    /** Returns false if the run is full. Unless the run is empty, {@code sequence} must follow that of its last report. */
    public boolean tryAppendReport(long sequence, OuchReport report, VenueDetails details) {
        if (reportCount == 0) {
            header.firstSequence(sequence);
            length = OuchReportRunEntryEncoder.BLOCK_LENGTH;
        }
        int recordLength = report.computeLength(details);
        if (length + recordLength > bytes.length || reportCount == ReportRunWriter.MAX_REPORT_COUNT) {
            return false;
        }
        report.encodeRecord(details, bytes, length);
        length += recordLength;
        reportCount++;
        return true;
    }

    public boolean isEmpty() {
        return reportCount == 0;
    }

    public int getReportCount() {
        return reportCount;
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
}
