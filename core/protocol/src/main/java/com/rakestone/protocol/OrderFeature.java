package com.rakestone.protocol;

import com.rakestone.protocol.sbe.TimeInForce;
import java.util.Collection;
import java.util.List;

/** The terms that a venue may lack. The journal stores a set of them as a mask, so a new one goes at the end. */
public enum OrderFeature {
    MARKET,
    STOP,
    STOP_LIMIT,
    /** A market or stop order is sent without its protection price. */
    UNPROTECTED,
    AT_THE_OPEN,
    AT_THE_CLOSE,
    DISPLAY_QUANTITY,
    PRIMARY_PEG,
    MARKET_PEG,
    MIDPOINT_PEG;

    /** Every feature but the one that needs an operator's permission. */
    public static final int STANDARD_MASK = toMask(List.of(values())) & ~UNPROTECTED.getBit();

    @SuppressWarnings("EnumOrdinal") // The order is part of the journal format.
    public int getBit() {
        return 1 << ordinal();
    }

    public static int toMask(Collection<OrderFeature> features) {
        return features.stream().mapToInt(OrderFeature::getBit).reduce(0, (left, right) -> left | right);
    }

    public static List<OrderFeature> listFeatures(int mask) {
        return List.of(values()).stream()
                .filter(feature -> (mask & feature.getBit()) != 0)
                .toList();
    }

    /** Returns the features of an order. {@code instructions} is read only if {@code attributes} announce them. */
    public static int computeMask(long attributes, byte[] instructions) {
        TimeInForce timeInForce = OrderTerms.getTimeInForce(attributes);
        int mask = (timeInForce == TimeInForce.AT_THE_OPEN ? AT_THE_OPEN.getBit() : 0)
                | (timeInForce == TimeInForce.AT_THE_CLOSE ? AT_THE_CLOSE.getBit() : 0);
        if (!OrderTerms.hasInstructions(attributes)) {
            return mask;
        }
        mask |= switch (OrderTypeFields.getOrderType(instructions)) {
            case LIMIT -> 0;
            case MARKET -> MARKET.getBit();
            case STOP -> STOP.getBit();
            case STOP_LIMIT -> STOP_LIMIT.getBit();
        };
        mask |= switch (OrderTypeFields.getPegType(instructions)) {
            case NONE -> 0;
            case PRIMARY -> PRIMARY_PEG.getBit();
            case MARKET -> MARKET_PEG.getBit();
            case MIDPOINT -> MIDPOINT_PEG.getBit();
        };
        return mask
                | (OrderTypeFields.isUnprotected(instructions) ? UNPROTECTED.getBit() : 0)
                | (OrderTypeFields.getDisplayQuantity(instructions) != 0 ? DISPLAY_QUANTITY.getBit() : 0);
    }
}
