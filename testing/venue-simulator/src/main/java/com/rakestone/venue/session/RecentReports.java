package com.rakestone.venue.session;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.VenueExecutionReportEncoder;
import com.rakestone.protocol.sbe.VenueOrderReportEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerRow;
import org.agrona.concurrent.UnsafeBuffer;

/** A ring of encoded report frames, addressed by report sequence. */
final class RecentReports {
    private static final int SLOT_LENGTH = Frame.HEADER_LENGTH + VenueExecutionReportEncoder.BLOCK_LENGTH;

    private final VenueOrderReportEncoder orderEncoder = new VenueOrderReportEncoder();
    private final VenueExecutionReportEncoder executionEncoder = new VenueExecutionReportEncoder();
    private final LedgerNames names;
    private final UnsafeBuffer frames;
    private final long[] sequences;
    private final long[] timesNs;

    /** {@code capacity} is a power of two. */
    RecentReports(int capacity, LedgerNames names) {
        this.names = names;
        frames = new UnsafeBuffer(new byte[capacity * SLOT_LENGTH]);
        sequences = new long[capacity];
        timesNs = new long[capacity];
    }

    void putReport(LedgerRow row) {
        int slot = getSlot(row.getSequence());
        sequences[slot] = row.getSequence();
        timesNs[slot] = row.getTimeNs();
        if (row.getType().isExecution()) {
            encodeExecution(row, slot * SLOT_LENGTH);
        } else {
            encodeOrderReport(row, slot * SLOT_LENGTH);
        }
    }

    boolean containsReport(long sequence) {
        return sequences[getSlot(sequence)] == sequence;
    }

    long getTimeNs(long sequence) {
        return timesNs[getSlot(sequence)];
    }

    boolean offerReport(long sequence, Connection connection) {
        int frameOffset = getSlot(sequence) * SLOT_LENGTH;
        return connection.offerFrames(frames, frameOffset, Frame.getFrameLength(frames, frameOffset));
    }

    private void encodeOrderReport(LedgerRow row, int frameOffset) {
        int offset = Frame.putHeader(
                frames, frameOffset, VenueOrderReportEncoder.TEMPLATE_ID, VenueOrderReportEncoder.BLOCK_LENGTH);
        orderEncoder
                .wrap(frames, offset)
                .sequence(row.getSequence())
                .requestNumber(row.getRequestNumber())
                .orderId(row.getOrderId())
                .tradingDay(row.getTradingDay())
                .strategyId(row.getStrategyId())
                .type(row.getType().getEventType())
                .reason(row.getReason());
    }

    private void encodeExecution(LedgerRow row, int frameOffset) {
        int offset = Frame.putHeader(
                frames, frameOffset, VenueExecutionReportEncoder.TEMPLATE_ID, VenueExecutionReportEncoder.BLOCK_LENGTH);
        executionEncoder
                .wrap(frames, offset)
                .sequence(row.getSequence())
                .orderId(row.getOrderId())
                .clientOrderId(row.getClientOrderId())
                .executionId(row.getExecutionId())
                .quantity(row.getQuantity())
                .price(row.getPrice())
                .tradingDay(row.getTradingDay())
                .strategyId(row.getStrategyId())
                .type(row.getType().getEventType())
                .side(row.getSide());
        names.accounts()
                .putName(row.getAccountId(), frames, offset + VenueExecutionReportEncoder.accountEncodingOffset());
        names.symbols().putName(row.getSymbolId(), frames, offset + VenueExecutionReportEncoder.symbolEncodingOffset());
    }

    private int getSlot(long sequence) {
        return (int) sequence & (sequences.length - 1);
    }
}
