package com.rakestone.protocol;

import com.rakestone.protocol.sbe.OrderInstructionsDecoder;
import com.rakestone.protocol.sbe.TimeInForce;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the type of an order, its stop price, its peg and its display quantity in encoded {@link OrderInstructions}.
 *
 * <pre>
 * flags  bit 0 post-only, 1-2 {@link OrderType}, 3-4 {@link PegType}, 5 unprotected, 6 the last word is a stop price
 * </pre>
 *
 * No order has both a stop price and a peg, so they share that word. A stop price of 0 is a price like any other.
 */
public final class OrderTypeFields {
    public static final long MAX_DISPLAY_QUANTITY = (1L << 48) - 1;

    private static final int FLAGS = OrderInstructionsDecoder.flagsEncodingOffset();
    private static final int STOP_PRICE_OR_PEG_OFFSET = OrderInstructionsDecoder.stopPriceOrPegOffsetEncodingOffset();

    /** The display quantity ends the word that starts with the flags. */
    private static final int DISPLAY_SHIFT =
            Byte.SIZE * (OrderInstructionsDecoder.displayQuantityEncodingOffset() - FLAGS);

    private static final int TYPE_SHIFT = 1;
    private static final int PEG_SHIFT = 3;
    private static final int CODE_MASK = 3;
    private static final int UNPROTECTED_FLAG = 1 << 5;
    private static final int STOP_PRICE_FLAG = 1 << 6;
    private static final int TYPE_FLAGS =
            CODE_MASK << TYPE_SHIFT | CODE_MASK << PEG_SHIFT | UNPROTECTED_FLAG | STOP_PRICE_FLAG;
    private static final long FLAGS_WORD_MASK = TYPE_FLAGS | MAX_DISPLAY_QUANTITY << DISPLAY_SHIFT;
    private static final OrderType[] ORDER_TYPES = OrderType.values();
    private static final PegType[] PEG_TYPES = PegType.values();

    private OrderTypeFields() {}

    public static OrderType getOrderType(byte[] bytes) {
        return ORDER_TYPES[(bytes[FLAGS] >> TYPE_SHIFT) & CODE_MASK];
    }

    public static PegType getPegType(byte[] bytes) {
        return PEG_TYPES[(bytes[FLAGS] >> PEG_SHIFT) & CODE_MASK];
    }

    public static boolean isUnprotected(byte[] bytes) {
        return (bytes[FLAGS] & UNPROTECTED_FLAG) != 0;
    }

    public static boolean hasStopPrice(byte[] bytes) {
        return (bytes[FLAGS] & STOP_PRICE_FLAG) != 0;
    }

    public static long getStopPrice(byte[] bytes) {
        return hasStopPrice(bytes) ? LittleEndian.getLong(bytes, STOP_PRICE_OR_PEG_OFFSET) : 0;
    }

    public static long getPegOffset(byte[] bytes) {
        return hasStopPrice(bytes) ? 0 : LittleEndian.getLong(bytes, STOP_PRICE_OR_PEG_OFFSET);
    }

    /** Returns 0 if the whole order is displayed. */
    public static long getDisplayQuantity(byte[] bytes) {
        return LittleEndian.getLong(bytes, FLAGS) >>> DISPLAY_SHIFT;
    }

    /** Also clears the stop price and the unprotected flag, if {@code type} cannot have them. */
    @SuppressWarnings("EnumOrdinal") // The order is part of the wire format.
    public static void putOrderType(byte[] bytes, OrderType type) {
        putFlags(bytes, CODE_MASK << TYPE_SHIFT, type.ordinal() << TYPE_SHIFT);
        if (hasStopPrice(bytes) && !type.hasStopPrice()) {
            putPegOffset(bytes, 0);
        }
        if (type.hasLimitPrice()) {
            putUnprotected(bytes, false);
        }
    }

    /** {@link PegType#NONE} also clears the peg offset. */
    @SuppressWarnings("EnumOrdinal") // The order is part of the wire format.
    public static void putPegType(byte[] bytes, PegType type) {
        putFlags(bytes, CODE_MASK << PEG_SHIFT, type.ordinal() << PEG_SHIFT);
        if (type == PegType.NONE && !hasStopPrice(bytes)) {
            putPegOffset(bytes, 0);
        }
    }

    public static void putUnprotected(byte[] bytes, boolean isUnprotected) {
        putFlags(bytes, UNPROTECTED_FLAG, isUnprotected ? UNPROTECTED_FLAG : 0);
    }

    public static void putStopPrice(byte[] bytes, long stopPrice) {
        putFlags(bytes, STOP_PRICE_FLAG, STOP_PRICE_FLAG);
        LittleEndian.putLong(bytes, STOP_PRICE_OR_PEG_OFFSET, stopPrice);
    }

    public static void putPegOffset(byte[] bytes, long pegOffset) {
        putFlags(bytes, STOP_PRICE_FLAG, 0);
        LittleEndian.putLong(bytes, STOP_PRICE_OR_PEG_OFFSET, pegOffset);
    }

    public static void putDisplayQuantity(byte[] bytes, long displayQuantity) {
        if (displayQuantity < 0 || displayQuantity > MAX_DISPLAY_QUANTITY) {
            throw new IllegalArgumentException(
                    "displayQuantity " + displayQuantity + " must be from 0 to " + MAX_DISPLAY_QUANTITY);
        }
        long otherBits = LittleEndian.getLong(bytes, FLAGS) & ((1L << DISPLAY_SHIFT) - 1);
        LittleEndian.putLong(bytes, FLAGS, otherBits | displayQuantity << DISPLAY_SHIFT);
    }

    /** Resets these fields of the instructions at {@code offset} to those of a plain limit order. */
    public static void clearFields(byte[] bytes, int offset) {
        LittleEndian.putLong(bytes, offset + FLAGS, LittleEndian.getLong(bytes, offset + FLAGS) & ~FLAGS_WORD_MASK);
        LittleEndian.putLong(bytes, offset + STOP_PRICE_OR_PEG_OFFSET, 0);
    }

    /** Sets every bit of these fields. */
    static void markDefinedBits(byte[] bits) {
        LittleEndian.putLong(bits, FLAGS, LittleEndian.getLong(bits, FLAGS) | FLAGS_WORD_MASK);
        LittleEndian.putLong(bits, STOP_PRICE_OR_PEG_OFFSET, -1);
    }

    /** Returns why the terms of a new order contradict each other, or null if they do not. */
    public static @Nullable String findConflict(byte[] bytes, TimeInForce timeInForce, long quantity, long price) {
        OrderType type = getOrderType(bytes);
        boolean isPegged = getPegType(bytes) != PegType.NONE;
        if (type.hasStopPrice() != hasStopPrice(bytes)) {
            return "a STOP or STOP_LIMIT order needs a stop price, and no other type has one";
        } else if (!type.hasLimitPrice() && (price != 0 || OrderInstructions.Field.POST_ONLY.isSet(bytes))) {
            return "a MARKET or STOP order has no price, and cannot be post-only";
        } else if (type.hasLimitPrice() && isUnprotected(bytes)) {
            return "only a MARKET or STOP order can be unprotected";
        } else if (isPegged ? type != OrderType.LIMIT : getPegOffset(bytes) != 0) {
            return "only a LIMIT order can be pegged, and only a pegged order has a peg offset";
        } else if (OrderTerms.isAuction(timeInForce) && (isPegged || type.hasStopPrice())) {
            return "an order for an auction has neither a stop price nor a peg";
        }
        return getDisplayQuantity(bytes) > Math.max(0, quantity) ? "the display quantity exceeds the quantity" : null;
    }

    private static void putFlags(byte[] bytes, int mask, int bits) {
        bytes[FLAGS] = (byte) ((bytes[FLAGS] & ~mask) | bits);
    }
}
