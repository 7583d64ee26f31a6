package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderFeature;

/** What each venue's orders may have, as its adapter last declared it. A venue has no row before that. */
public final class VenueFeatureTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The bits of {@link OrderFeature}. */
    public static final Column FEATURE_MASK = LAYOUT.addBits("feature_mask", Integer.SIZE);

    VenueFeatureTable() {
        super(LAYOUT, 0);
    }

    public int findVenue(int venueId) {
        return findRow(venueId, 0);
    }

    public void setFeatures(int venueId, int featureMask) {
        set(findOrInsertRow(venueId, 0), FEATURE_MASK, Integer.toUnsignedLong(featureMask));
    }
}
