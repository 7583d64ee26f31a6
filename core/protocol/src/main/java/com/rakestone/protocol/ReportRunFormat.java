package com.rakestone.protocol;

/**
 * The records that follow the fields of a ReportRunEntry, one for each report. See journal/report-runs.md.
 *
 * <pre>
 * 4 bytes    bits 0-15 strategy ID, 16-20 type, 21-27 reason or side, 28 answer flag, 29-31 order ID length - 1
 * 1-8 bytes  order ID
 * FILLED and BUSTED only:
 * 4 bytes    the lengths - 1 of the next six values, in 3 bits each from bit 0
 * 1-8 bytes  each: client order ID xor order ID, execution ID, quantity, price, account ID, symbol ID
 * </pre>
 *
 * Values are little-endian, without their high zero bytes. Each record has the next sequence, and each one with the
 * answer flag has the next request number.
 */
final class ReportRunFormat {
    /** Bounds the work of one entry. */
    static final int MAX_REPORT_COUNT = 64;

    static final int TYPE_SHIFT = 16;
    static final int DETAIL_SHIFT = 21;
    static final int ANSWER_FLAG = 1 << 28;
    static final int ID_LENGTH_SHIFT = 29;

    /** Also the code of an invalid type, so no EventType may have it. */
    static final int TYPE_MASK = 31;

    /** Also the code of an invalid reason or side, so no Reason may have it. */
    static final int DETAIL_MASK = 127;

    static final int EXECUTION_VALUE_COUNT = 6;
    static final int MAX_RECORD_LENGTH = 2 * Integer.BYTES + (1 + EXECUTION_VALUE_COUNT) * Long.BYTES;

    private ReportRunFormat() {}
}
