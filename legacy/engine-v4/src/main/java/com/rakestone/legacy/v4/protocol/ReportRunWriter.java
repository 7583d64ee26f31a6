package com.rakestone.legacy.v4.protocol;

import static com.rakestone.legacy.v4.protocol.ReportRunFormat.MAX_RECORD_LENGTH;
import static com.rakestone.legacy.v4.protocol.ReportRunFormat.MAX_REPORT_COUNT;

import com.rakestone.legacy.v4.protocol.sbe.ReportRunEntryEncoder;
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

    private void startRun(VenueReport report) {
        header.firstSequence(report.sequence).firstRequestNumber(0).tradingDay(report.tradingDay);
        length = ReportRunEntryEncoder.BLOCK_LENGTH;
        tradingDay = report.tradingDay;
        nextSequence = report.sequence;
        nextRequestNumber = 0;
    }
}
