package com.rakestone.venue.ledger;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.protocol.Names;
import java.nio.ByteBuffer;

/** The start of a ledger file: magic (8 bytes), version (4), venue ID (4), cluster ID (8) and venue name (24). */
public record LedgerHeader(long clusterId, int venueId, String venueName) {
    static final int LENGTH = 24 + Names.LENGTH;

    /** "RKLEDGER" in ASCII. */
    private static final long MAGIC = 0x5245_4744_454C_4B52L;

    private static final int VERSION = 1;

    ByteBuffer encode() {
        return ByteBuffer.allocate(LENGTH)
                .order(LITTLE_ENDIAN)
                .putLong(MAGIC)
                .putInt(VERSION)
                .putInt(venueId)
                .putLong(clusterId)
                .put(venueName.getBytes(US_ASCII))
                .clear();
    }

    static LedgerHeader decode(ByteBuffer bytes, String path) {
        bytes.order(LITTLE_ENDIAN);
        if (bytes.remaining() < LENGTH || bytes.getLong() != MAGIC) {
            throw new InvalidLedgerException(path, "the file is not a venue ledger");
        }
        int version = bytes.getInt();
        if (version != VERSION) {
            throw new InvalidLedgerException(
                    path, "format version " + version + " is not supported; expected " + VERSION);
        }
        int venueId = bytes.getInt();
        long clusterId = bytes.getLong();
        return new LedgerHeader(
                clusterId, venueId, US_ASCII.decode(bytes).toString().replace("\0", ""));
    }
}
