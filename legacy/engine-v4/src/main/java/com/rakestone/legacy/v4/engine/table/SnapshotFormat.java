package com.rakestone.legacy.v4.engine.table;

import com.rakestone.legacy.v4.protocol.LittleEndian;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The encoding of a snapshot.
 *
 * <pre>
 * snapshot  block+; no record spans two blocks
 * block     int32 payload length, int32 CRC32C of the payload, payload
 * payloads  header, row*, trailer
 * header    VERSION, description, table count, the row limit of each table
 * description  a text with one line for each table: its name and its {@link TableLayout}
 * text      its length, then its ASCII bytes as numbers, eight in each
 * row       table ID + 1, row number, each word of the row; rows are in any order, and all-zero rows are omitted
 * trailer   END_MARKER, digest
 * number    one length byte (0 to 8), then that many low bytes, little-endian
 * </pre>
 */
final class SnapshotFormat {
    static final int VERSION = 9;
    /** Its header has no description. format-8.txt has it, and must never change. */
    static final int UNDESCRIBED_VERSION = 8;

    static final int MAX_TEXT_LENGTH = 1 << 20;
    static final int END_MARKER = 0;
    static final int CHECKSUM_OFFSET = Integer.BYTES;
    static final int BLOCK_HEADER_LENGTH = 2 * Integer.BYTES;
    static final int MAX_BLOCK_LENGTH = 8192;
    static final int MAX_NUMBER_LENGTH = 1 + Long.BYTES;

    private SnapshotFormat() {}

    /** Returns the offset after the number. Overwrites {@link #MAX_NUMBER_LENGTH} bytes whatever the value. */
    static int putNumber(byte[] block, int offset, long value) {
        int length = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
        block[offset] = (byte) length;
        LittleEndian.putLong(block, offset + 1, value);
        return offset + 1 + length;
    }

    static int computeChecksum(CRC32C checksum, UnsafeBuffer block, int payloadLength) {
        checksum.reset();
        checksum.update(block.byteArray(), BLOCK_HEADER_LENGTH, payloadLength);
        return (int) checksum.getValue();
    }
}
