package com.rakestone.engine;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BatchHeaderEncoder;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The entries of a {@link SyntheticLoad} as consecutive batches. */
public final class SyntheticJournal implements SyntheticLoad.BatchListener {
    /** The mean in a cluster at the peak rate. */
    private static final int ENTRIES_PER_BATCH = 7;

    private static final int OLD_ORDER_PERCENT = 90;

    private final ExpandableArrayBuffer batches = new ExpandableArrayBuffer();
    private final BatchHeaderEncoder header = new BatchHeaderEncoder();
    private final UnsafeBuffer entries = new UnsafeBuffer(new byte[16_384]);
    private int entriesLength;
    private int batchesLength;
    private long lastIndex;

    private SyntheticJournal() {}

    public static UnsafeBuffer generateBatches(
            int entryCount, int workingOrderCount, boolean hasRandomIds, SyntheticProtocol protocol) {
        SyntheticJournal journal = new SyntheticJournal();
        SyntheticLoad load = new SyntheticLoad(workingOrderCount, hasRandomIds, protocol, journal);
        while (load.entryCount < entryCount) {
            load.runBatches(1, OLD_ORDER_PERCENT);
        }
        return new UnsafeBuffer(ByteBuffer.allocateDirect(journal.batchesLength)
                .put(journal.batches.byteArray(), 0, journal.batchesLength));
    }

    @Override
    public void onBatch(long journalTimeNs, DirectBuffer loadEntries, int loadLength) {
        mergeReports(loadEntries.byteArray(), loadLength);
        int offset = 0;
        while (offset < entriesLength) {
            int firstOffset = offset;
            int entryCount = 0;
            for (; entryCount < ENTRIES_PER_BATCH && offset < entriesLength; entryCount++) {
                offset += Frame.getFrameLength(entries, offset);
            }
            int batchLength = BatchHeaderEncoder.BLOCK_LENGTH + offset - firstOffset;
            header.wrap(batches, batchesLength)
                    .batchLength(batchLength)
                    .epoch(1)
                    .firstIndex(lastIndex + 1)
                    .journalTimeNs(journalTimeNs)
                    .wallClockTimeNs(journalTimeNs)
                    .entryCount(entryCount);
            batches.putBytes(header.limit(), entries, firstOffset, offset - firstOffset);
            batchesLength += batchLength;
            lastIndex += entryCount;
        }
    }

    /** Copies the entries, with each session's consecutive answers as runs, as a gateway journals them. */
    private void mergeReports(byte[] bytes, int length) {
        entriesLength = 0;
        int offset = 0;
        while (offset < length) {
            int frameLength = Frame.HEADER_LENGTH + Frame.getBodyLength(bytes, offset);
            int sessionId = getSessionId(bytes, offset);
            if (sessionId == 0) {
                entries.putBytes(entriesLength, bytes, offset, frameLength);
                entriesLength += frameLength;
                offset += frameLength;
                continue;
            }
            ReportRunWriter run = new ReportRunWriter(sessionId, true);
            while (offset < length
                    && getSessionId(bytes, offset) == sessionId
                    && run.tryAppendReport(decodeReport(bytes, offset))) {
                offset += frameLength;
            }
            entries.putBytes(
                    Frame.putHeader(entries, entriesLength, ReportRunEntryDecoder.TEMPLATE_ID, run.getLength()),
                    run.getBytes(),
                    0,
                    run.getLength());
            entriesLength += Frame.HEADER_LENGTH + run.getLength();
        }
    }

    /** Returns 0 unless the entry is an order report. */
    private static int getSessionId(byte[] bytes, int frameOffset) {
        return Frame.getType(bytes, frameOffset) == OrderReportEntryDecoder.TEMPLATE_ID
                ? LittleEndian.getUnsignedShort(
                        bytes, frameOffset + Frame.HEADER_LENGTH + OrderReportEntryDecoder.sessionIdEncodingOffset())
                : 0;
    }

    private static VenueReport decodeReport(byte[] bytes, int frameOffset) {
        VenueReport report = new VenueReport();
        report.decodeOrderReport(bytes, frameOffset + Frame.HEADER_LENGTH);
        return report;
    }
}
