package com.rakestone.simulation.cluster;

import com.rakestone.ouchvenue.MalformedInputException;
import com.rakestone.ouchvenue.OuchFrames;
import com.rakestone.protocol.FixOrderId;
import java.util.Objects;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import quickfix.MessageUtils;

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
        /** The body is a whole FIX message, and the type is the first character of its MsgType. */
        FIX,
        /** The body is the OUCH message of a data packet, and the type is its first byte. */
        OUCH,
        /** Any other SoupBinTCP packet */
        SOUP,
        REPLICATION,
        BETWEEN_GROUPS
    }

    public boolean hasType(Schema expectedSchema, int expectedType) {
        return schema == expectedSchema && type == expectedType;
    }

    /** Returns the value of {@code tag} in a FIX message, or an empty string. */
    public String getFixField(int tag) {
        return Objects.requireNonNullElse(
                MessageUtils.getStringField(buffer.getStringWithoutLengthAscii(offset, length), tag), "");
    }

    /** Decodes a ClOrdID or an OrigClOrdID. */
    public FixOrderId getFixOrderId(int tag) {
        FixOrderId id = new FixOrderId();
        if (!id.tryParse(getFixField(tag))) {
            throw new AssertionError("GARBLED_MESSAGE: " + source + " sent '" + getFixField(tag) + "' in tag " + tag);
        }
        return id;
    }

    /** Returns the terms of an Enter Order or Replace Order, unless it is no strategy's request. */
    public Optional<OuchFrames.OrderRequest> findOuchOrder() {
        if (schema != Schema.OUCH || source instanceof VenueNode || (type != 'O' && type != 'U')) {
            return Optional.empty();
        }
        try {
            return Optional.of(OuchFrames.decodeOrder(buffer, offset, length)).filter(order -> order.strategyId() != 0);
        } catch (MalformedInputException cause) {
            throw new AssertionError(
                    "GARBLED_MESSAGE: " + source + " sent a request in which " + cause.getMessage(), cause);
        }
    }

    public <T extends MessageDecoderFlyweight> T decodeBody(T decoder) {
        decoder.wrap(buffer, offset, decoder.sbeBlockLength(), 0);
        return decoder;
    }
}
