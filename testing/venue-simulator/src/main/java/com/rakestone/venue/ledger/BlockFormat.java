package com.rakestone.venue.ledger;

/**
 * The layout of a block, which holds the rows of one write. Blocks follow the {@link LedgerHeader}.
 *
 * <pre>
 * bytes 0-3   body length, little-endian
 * bytes 4-7   complement of the body length, so that a corrupt length is not mistaken for a torn tail
 * bytes 8-11  CRC32C of the body
 * body        records, each starting with a varint tag
 * </pre>
 *
 * A name tag is followed by 24 bytes that define the next account ID or symbol ID, and the instructions tag by
 * the OrderInstructions of the next row. The extra fields tag and their padded bytes can follow those. The message tag is followed by a session ID and a length, as varints, and the bytes
 * of a message that the venue sent. Any other tag is a row: a mask of the
 * {@link LedgerField}s that differ from the block's previous row, followed by each difference as a zigzag varint. The
 * first row is relative to zeros, so a reader that knows the names can start at any block.
 */
final class BlockFormat {
    static final int LENGTH_COMPLEMENT_OFFSET = 4;
    static final int CHECKSUM_OFFSET = 8;
    static final int HEADER_LENGTH = 12;
    static final int MESSAGE_TAG = 1 << 24;
    static final int INSTRUCTIONS_TAG = 1 << 25;
    static final int EXTRA_FIELDS_TAG = 1 << 23;
    static final int ACCOUNT_NAME_TAG = 1 << 26;
    static final int SYMBOL_NAME_TAG = 1 << 27;

    private BlockFormat() {}
}
