package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.protocol.OrderInstructions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;

/** Copies an order's trader, algorithm and user tags to the FIX tags that the venue's configuration names. */
final class PassThroughTags {
    /**
     * The free-text tags of the standard header, each with that of the opposite direction, in which an answer echoes it.
     * A venue rejects one that follows a field of the body.
     */
    private static final Map<Integer, Integer> ECHO_TAGS =
            Map.of(50, 57, 57, 50, 115, 128, 128, 115, 116, 129, 129, 116, 142, 143, 143, 142, 144, 145, 145, 144);

    private record Mapping(int tag, OrderInstructions.Field field) {
        boolean isInHeader() {
            return ECHO_TAGS.containsKey(tag);
        }
    }

    private final Mapping[] mappings;
    private final StringBuilder text = new StringBuilder();

    PassThroughTags(FixVenueSettings settings) {
        mappings = Stream.of(
                        new Mapping(settings.traderTag(), OrderInstructions.Field.TRADER_TAG),
                        new Mapping(settings.algorithmTag(), OrderInstructions.Field.ALGORITHM_TAG),
                        new Mapping(settings.userTag(), OrderInstructions.Field.USER_TAG))
                .filter(mapping -> mapping.tag() != 0)
                .sorted(Comparator.comparing(mapping -> !mapping.isInHeader()))
                .toArray(Mapping[]::new);
    }

    /** Must directly follow the header. A cancel gets only the tags of the header. */
    void putFields(MessageWriter writer, byte[] instructions, boolean isCancel) {
        for (Mapping mapping : mappings) {
            text.setLength(0);
            mapping.field().appendText(instructions, text);
            if (!text.isEmpty() && (!isCancel || mapping.isInHeader())) {
                writer.putText(mapping.tag(), text);
            }
        }
    }

    /** Replaces {@code instructions} with the header tags that a report echoes, and returns whether there is any. */
    boolean decodeEchoedTags(ReceivedFields fields, byte[] instructions) {
        Arrays.fill(instructions, (byte) 0);
        for (Mapping mapping : mappings) {
            Integer echoTag = ECHO_TAGS.get(mapping.tag());
            if (echoTag != null && mapping.field().isValidText(fields.getText(echoTag))) {
                mapping.field().putText(instructions, fields.getText(echoTag));
            }
        }
        return !OrderInstructions.isDefault(instructions);
    }
}
