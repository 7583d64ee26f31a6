package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;

/**
 * What an order instructs a venue to do, as three words: the quantity, the price and the attributes. The journal and the
 * order table hold the same words, so the state machine copies and hashes them without decoding them.
 *
 * <pre>
 * attributes  bits 0-31 symbol ID, 32-47 venue ID, 48-55 side, 56-63 time in force
 * </pre>
 *
 * The highest bit of the time in force announces {@link OrderInstructions}. Before version 3 it makes the code undefined,
 * so that the order is denied instead of being sent without them.
 */
public final class OrderTerms {
    /** The constants that an order may have. Their codes are dense from 1. */
    public static final List<Side> SIDES = listDefinedConstants(Side.values());

    public static final List<TimeInForce> TIMES_IN_FORCE = listDefinedConstants(TimeInForce.values());

    /** In the code of the time in force. */
    public static final int INSTRUCTIONS_FLAG = 0x80;

    private static final int VENUE_SHIFT = 32;
    private static final int SIDE_SHIFT = 48;
    private static final int TIME_IN_FORCE_SHIFT = 56;
    /** Set in the codes of SELL and SELL_SHORT. */
    private static final int SELL_BIT = SIDE_SHIFT + 1;

    private OrderTerms() {}

    public static long createAttributes(int symbolId, int venueId, Side side, TimeInForce timeInForce) {
        return Integer.toUnsignedLong(symbolId)
                | (long) venueId << VENUE_SHIFT
                | (long) side.value() << SIDE_SHIFT
                | (long) timeInForce.value() << TIME_IN_FORCE_SHIFT;
    }

    /** Returns a negative number for an unknown symbol. */
    public static int getSymbolId(long attributes) {
        return (int) attributes;
    }

    /** Returns the other attributes, which do not depend on the order in which symbols were defined. */
    public static long removeSymbolId(long attributes) {
        return attributes >>> VENUE_SHIFT;
    }

    public static int getVenueId(long attributes) {
        return (char) (attributes >>> VENUE_SHIFT);
    }

    public static int getSideCode(long attributes) {
        return (int) (attributes >>> SIDE_SHIFT) & 0xFF;
    }

    public static int getTimeInForceCode(long attributes) {
        return (int) (attributes >>> TIME_IN_FORCE_SHIFT);
    }

    public static TimeInForce getTimeInForce(long attributes) {
        return TimeInForce.get((short) getTimeInForceCode(removeInstructionsFlag(attributes)));
    }

    /** Returns whether the venue ends the order on its arrival, or at its trigger if it has a stop price. */
    public static boolean isImmediate(TimeInForce timeInForce) {
        return timeInForce == TimeInForce.IOC || timeInForce == TimeInForce.FOK;
    }

    public static boolean isAuction(TimeInForce timeInForce) {
        return timeInForce == TimeInForce.AT_THE_OPEN || timeInForce == TimeInForce.AT_THE_CLOSE;
    }

    public static Side getSide(long attributes) {
        return Side.get((short) getSideCode(attributes));
    }

    public static boolean isSell(long attributes) {
        return getSellMask(attributes) != 0;
    }

    /** Returns -1 for a sell and 0 for a buy. A branch on the side would be mispredicted half of the time. */
    public static long getSellMask(long attributes) {
        return attributes << (Long.SIZE - 1 - SELL_BIT) >> (Long.SIZE - 1);
    }

    public static boolean hasInstructions(long attributes) {
        return attributes < 0;
    }

    public static long addInstructionsFlag(long attributes) {
        return attributes | Long.MIN_VALUE;
    }

    public static long removeInstructionsFlag(long attributes) {
        return attributes & Long.MAX_VALUE;
    }

    /** Returns whether the order is valid under version 2 of the rules and of the protocols. */
    public static boolean hasVersion2Codes(long attributes) {
        return (((getSideCode(attributes) - 1) | (getTimeInForceCode(attributes) - 1)) & ~1) == 0;
    }

    public static boolean hasDefinedCodes(long attributes) {
        int side = getSideCode(attributes);
        int timeInForce = getTimeInForceCode(removeInstructionsFlag(attributes));
        return side >= 1 && side <= SIDES.size() && timeInForce >= 1 && timeInForce <= TIMES_IN_FORCE.size();
    }

    /** A generated enum ends with SBE_UNKNOWN and NULL_VAL. */
    private static <E> List<E> listDefinedConstants(E[] constants) {
        return List.of(constants).subList(0, constants.length - 2);
    }
}
