package com.rakestone.protocol.reference;

import com.rakestone.protocol.Scale;
import java.util.List;

/** What a strategy needs to form a valid order in a symbol. The tick sizes and {@code lotSize} are in {@code scale}. */
public record TradingRules(Scale scale, long tickSize, long lotSize, List<TickRange> tickTable) {
    /** Returns the tick size that applies at {@code price}. */
    public long getTickSize(long price) {
        long size = tickSize;
        for (int index = 0; index < tickTable.size() && tickTable.get(index).minPrice() <= Math.abs(price); index++) {
            size = tickTable.get(index).tickSize();
        }
        return size;
    }
}
