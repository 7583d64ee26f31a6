package com.rakestone.engine.state;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.sbe.VenueFeaturesEntryDecoder;

/** What each venue's orders may have, as its adapter last declared it. A venue has no row before that. */
public final class VenueFeatureTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The bits of {@link OrderFeature}. */
    public static final Column FEATURE_MASK = LAYOUT.addBits("feature_mask", Integer.SIZE);

    public static final Column MAX_ORDERS_WITH_EXTRA_FIELDS =
            LAYOUT.addBits("max_orders_with_extra_fields", Integer.SIZE);

    private static final int TAGS_PER_WORD = Long.BYTES / Short.BYTES;
    private static final BytesColumn EXTRA_TAGS =
            LAYOUT.addBytes("extra_tags", VenueFeaturesEntryDecoder.extraTagsEncodingLength());

    VenueFeatureTable() {
        super(LAYOUT, 0);
    }

    public int findVenue(int venueId) {
        return findRow(venueId, 0);
    }

    public void setFeatures(int venueId, VenueFeaturesEntryDecoder entry) {
        int row = findOrInsertRow(venueId, 0);
        set(row, FEATURE_MASK, Integer.toUnsignedLong(entry.featureMask()));
        set(row, MAX_ORDERS_WITH_EXTRA_FIELDS, Math.max(0, entry.maxOrdersWithExtraFields()));
        setBytes(row, EXTRA_TAGS, entry.buffer(), entry.offset() + VenueFeaturesEntryDecoder.extraTagsEncodingOffset());
    }

    /** {@code tag} must not be 0. */
    public boolean permitsTag(int row, int tag) {
        for (int index = 0; index < VenueFeaturesEntryDecoder.extraTagsLength(); index++) {
            long word = getElement(row, EXTRA_TAGS, index / TAGS_PER_WORD);
            if ((char) (word >>> (Short.SIZE * (index % TAGS_PER_WORD))) == tag) {
                return true;
            }
        }
        return false;
    }
}
