package com.rakestone.simulation.cluster;

import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * One frame between two nodes. {@code offset} and {@code length} are those of its body.
 *
 * @param startTimeNs when a sent frame's first byte was written, or when a received frame's last byte was read
 * @param isRelayed whether the source only forwards the venue connection of another primary
 */
public record WireFrame(
        Node source,
        Node destination,
        Schema schema,
        int type,
        DirectBuffer buffer,
        int offset,
        int length,
        long startTimeNs,
        boolean isRelayed) {
    /** Frame types are unique only within a schema. */
    public enum Schema {
        STRATEGY,
        VENUE,
        REPLICATION,
        BETWEEN_GROUPS
    }

    public boolean hasType(Schema expectedSchema, int expectedType) {
        return schema == expectedSchema && type == expectedType;
    }

    public <T extends MessageDecoderFlyweight> T decodeBody(T decoder) {
        decoder.wrap(buffer, offset, decoder.sbeBlockLength(), 0);
        return decoder;
    }
}
