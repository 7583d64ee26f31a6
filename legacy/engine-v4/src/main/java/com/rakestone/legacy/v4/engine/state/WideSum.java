package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/** A sum of non-negative terms that stays exact beyond the range of a long: their high and low halves are added apart. */
public record WideSum(Column high, Column low) {
    private static final long LOW_HALF_MASK = 0xFFFF_FFFFL;

    static WideSum addTo(RowLayout layout, String name) {
        return new WideSum(layout.addLong(name + "_high"), layout.addLong(name + "_low"));
    }

    /** Saturates at {@link Long#MAX_VALUE}. */
    public long get(long[] words, long rowOffset) {
        long lowSum = low.get(words, rowOffset);
        long highSum = high.get(words, rowOffset) + (lowSum >>> Integer.SIZE);
        return highSum > Integer.MAX_VALUE ? Long.MAX_VALUE : (highSum << Integer.SIZE) | (lowSum & LOW_HALF_MASK);
    }

    /** Returns the change of the digest, as {@link Column#add} does. */
    long replaceTerm(long[] words, long rowOffset, long oldTerm, long newTerm) {
        return high.add(words, rowOffset, (newTerm >>> Integer.SIZE) - (oldTerm >>> Integer.SIZE))
                + low.add(words, rowOffset, (newTerm & LOW_HALF_MASK) - (oldTerm & LOW_HALF_MASK));
    }
}
