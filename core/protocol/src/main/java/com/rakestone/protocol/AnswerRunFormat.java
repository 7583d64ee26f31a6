package com.rakestone.protocol;

import com.rakestone.protocol.sbe.InboundType;

/**
 * The records that follow the fields of an AnswerRunEntry. Each is a FIX report without an execution or PossResend,
 * and has the next MsgSeqNum. It decodes to the same {@link InboundMessage} as the report's InboundReportEntry, without
 * any state. See journal/fix-report-runs.md.
 *
 * <pre>
 * 9 bytes    only in a resent run: the account ID, the symbol ID and the side, which a restore needs of an acceptance
 * 8 bytes    bits 0-15 strategy ID, 16-23 type, 24-31 reason, 32-39 order status, 40-42 flags,
 *            43-63 the lengths - 1 of the next seven values, in 3 bits each
 * 1-8 bytes  each: ClOrdID, OrigClOrdID xor ClOrdID, and 1 + OrderQty, Price, CumQty, LeavesQty and AvgPx
 * 11- bytes  the {@link VenueDetails}
 * </pre>
 *
 * Values are little-endian, without their high zero bytes.
 */
final class AnswerRunFormat {
    static final int TYPE_SHIFT = 16;
    static final int REASON_SHIFT = 24;
    static final int STATUS_SHIFT = 32;

    /** The ClOrdID is that of a cancel which the gateway has made itself. */
    static final long GATEWAY_ID_FLAG = 1L << 40;

    static final long HAS_ORIGINAL_FLAG = 1L << 41;

    /** {@link InboundMessage#clientOrderId} is the OrigClOrdID, and not the ClOrdID. */
    static final long NAMES_ORIGINAL_FLAG = 1L << 42;

    static final int RESENT_SYMBOL_OFFSET = Integer.BYTES;
    static final int RESENT_SIDE_OFFSET = 2 * Integer.BYTES;
    static final int RESENT_PREFIX_LENGTH = RESENT_SIDE_OFFSET + 1;

    static final int LENGTHS_SHIFT = 43;
    static final int VALUE_COUNT = 7;

    static final int MIN_RECORD_LENGTH = Long.BYTES + VALUE_COUNT + VenueDetails.HEADER_LENGTH;

    private AnswerRunFormat() {}

    /** Returns whether a message of {@code type} needs no field that a record lacks. */
    static boolean isEncodable(InboundType type) {
        return switch (type) {
            case PENDING, ACCEPTED, REJECTED, CANCELED, REPLACED, CANCEL_REJECTED, REPLACE_REJECTED, STATUS -> true;
            default -> false;
        };
    }
}
