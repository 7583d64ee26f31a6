package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.OrderInstructions;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Stream;

/** Copies an order's trader, algorithm and user tags to the FIX tags that the venue's configuration names. */
final class PassThroughTags {
    /** The free-text tags of the standard header. A venue rejects one that follows a field of the body. */
    private static final Set<Integer> HEADER_TAGS = Set.of(50, 57, 115, 116, 128, 129, 142, 143, 144, 145);

    private record Mapping(int tag, OrderInstructions.Field field) {
        boolean isInHeader() {
            return HEADER_TAGS.contains(tag);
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
    void addFields(FIXMessage fields, byte[] instructions, boolean isCancel) {
        for (Mapping mapping : mappings) {
            text.setLength(0);
            mapping.field().appendText(instructions, text);
            if (!text.isEmpty() && (!isCancel || mapping.isInHeader())) {
                fields.addField(mapping.tag()).setString(text);
            }
        }
    }
}
