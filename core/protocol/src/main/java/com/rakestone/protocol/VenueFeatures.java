package com.rakestone.protocol;

import com.rakestone.protocol.sbe.VenueFeaturesEntryEncoder;
import java.util.List;

/**
 * What a venue's orders may have, beyond the terms of a plain order.
 *
 * @param featureMask the bit of each {@link OrderFeature}
 * @param extraTags the tags that {@link ExtraFields} may have
 * @param maxOrdersWithExtraFields an order with extra fields is denied while its group has this many
 */
public record VenueFeatures(int featureMask, List<Integer> extraTags, int maxOrdersWithExtraFields) {
    public static final int MAX_EXTRA_TAG_COUNT = VenueFeaturesEntryEncoder.extraTagsLength();

    /** Permits no extra field. */
    public VenueFeatures(int featureMask) {
        this(featureMask, List.of(), 0);
    }

    /** Writes every field but the session ID. */
    public VenueFeaturesEntryEncoder encodeFields(VenueFeaturesEntryEncoder entry) {
        for (int index = 0; index < MAX_EXTRA_TAG_COUNT; index++) {
            entry.extraTags(index, index < extraTags.size() ? extraTags.get(index) : 0);
        }
        return entry.featureMask(featureMask).maxOrdersWithExtraFields(maxOrdersWithExtraFields);
    }
}
