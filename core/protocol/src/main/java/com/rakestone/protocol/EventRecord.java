package com.rakestone.protocol;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/**
 * The layout of an {@link Event} as consecutive words of a {@code long[]}, in which it travels between a gateway's
 * threads. It is neither stored nor sent, so a new field only needs another word.
 *
 * <pre>
 * header bits  0-7 type, 8-15 reason, 16-17 flags, 18-31 orderDayCode, 32-47 venueId or scaleCode, 48-63 strategyId
 * values       DENIED: limitAmount, usedAmount, requestedAmount
 *              REPLACED: quantity, price, orderId
 *              ACKED of a new order: quantity, price, its {@link OrderKeys key}
 *              ACKED of a cancel or replace: 0, replaceQuantity, clientOrderId - orderId, whose varint is short
 *              other types: quantity, price, executionId
 * </pre>
 */
public final class EventRecord {
    public static final int HEADER = 0;
    public static final int SEQUENCE = 1;
    public static final int JOURNAL_INDEX = 2;
    public static final int JOURNAL_TIME_NS = 3;
    public static final int CLIENT_ORDER_ID = 4;
    public static final int FIRST_VALUE = 5;
    public static final int SECOND_VALUE = 6;
    public static final int THIRD_VALUE = 7;

    /** For an outcome, the non-zero hash of its request's fields. For an execution, its {@link OrderKeys key} or 0. */
    public static final int FINGERPRINT = 8;

    public static final int WORD_COUNT = 9;

    /** {@link Event#isNotional}. */
    public static final long NOTIONAL_FLAG = 1 << 16;

    /** The event of a version 1 entry, which the state machine has added to its own digest. */
    public static final long DIGESTED_FLAG = 1 << 17;

    public static final int ACKED = EventType.ACKED.value();
    public static final int DENIED = EventType.DENIED.value();
    public static final int ACCEPTED = EventType.ACCEPTED.value();
    public static final int CANCELED = EventType.CANCELED.value();
    public static final int REPLACED = EventType.REPLACED.value();
    public static final int FILLED = EventType.FILLED.value();
    public static final int BUSTED = EventType.BUSTED.value();

    private static final int REASON_SHIFT = 8;
    private static final int ORDER_DAY_SHIFT = 18;
    private static final int MAX_ORDER_DAY_CODE = (1 << 14) - 1;
    private static final int VENUE_SHIFT = 32;
    private static final int STRATEGY_SHIFT = 48;

    private EventRecord() {}

    public static long createHeader(int strategyId, int typeCode, int reasonCode) {
        return ((long) strategyId << STRATEGY_SHIFT) | ((long) reasonCode << REASON_SHIFT) | typeCode;
    }

    public static long createHeader(int strategyId, Event event) {
        return createHeader(strategyId, event.type.value(), event.reason.value())
                | ((long) (hasVenueId(event) ? event.venueId : event.scaleCode) << VENUE_SHIFT)
                | ((long) event.getOrderDayCode() << ORDER_DAY_SHIFT)
                | (event.isNotional ? NOTIONAL_FLAG : 0);
    }

    /** {@code header} must not be that of an event that has a venue ID. */
    public static long addScale(long header, int scaleCode) {
        return header | ((long) scaleCode << VENUE_SHIFT);
    }

    /** Sets the one of the two fields that the event has. Its type and quantity must be set. */
    public static void setVenueIdOrScale(Event event, int value) {
        event.venueId = hasVenueId(event) ? value : 0;
        event.scaleCode = value - event.venueId;
    }

    /** The ack of a new order has its symbol, which implies the scale. */
    private static boolean hasVenueId(Event event) {
        return isSessionEvent(event.type.value()) || (event.type == EventType.ACKED && event.quantity != 0);
    }

    static boolean isSessionEvent(int typeCode) {
        return typeCode == EventType.SESSION_DOWN.value() || typeCode == EventType.SESSION_UP.value();
    }

    /** Returns a non-zero code that differs between any two trading days within ten years. It is stored. */
    public static int computeOrderDayCode(int tradingDay) {
        return Math.floorMod(tradingDay, MAX_ORDER_DAY_CODE) + 1;
    }

    public static int getOrderDayCode(long header) {
        return (int) (header >>> ORDER_DAY_SHIFT) & MAX_ORDER_DAY_CODE;
    }

    /** A new order's ack has its venue ID, and any other its scale. */
    public static long createAckHeader(int strategyId, int venueIdOrScale) {
        return createHeader(strategyId, ACKED, Reason.NONE.value()) | ((long) venueIdOrScale << VENUE_SHIFT);
    }

    public static int getTypeCode(long header) {
        return (int) header & 0xFF;
    }

    public static int getReasonCode(long header) {
        return (int) (header >>> REASON_SHIFT) & 0xFF;
    }

    public static int getVenueId(long header) {
        return (int) (header >>> VENUE_SHIFT) & 0xFFFF;
    }

    public static int getStrategyId(long header) {
        return (int) (header >>> STRATEGY_SHIFT);
    }

    public static boolean isOutcome(int typeCode) {
        return typeCode == ACKED || typeCode == DENIED;
    }

    public static boolean isExecution(int typeCode) {
        return typeCode == FILLED || typeCode == BUSTED;
    }

    public static long getFirstValue(Event event) {
        return event.type == EventType.DENIED ? event.limitAmount : event.quantity;
    }

    public static long getSecondValue(Event event) {
        if (event.type == EventType.DENIED) {
            return event.usedAmount;
        }
        return event.replaceQuantity != 0 ? event.replaceQuantity : event.price;
    }

    public static long getThirdValue(Event event) {
        if (event.type == EventType.DENIED) {
            return event.requestedAmount;
        }
        if (event.type == EventType.ACKED) {
            return event.orderId == 0 ? event.getOrderKey() : event.clientOrderId - event.orderId;
        }
        return event.type == EventType.REPLACED ? event.orderId : event.executionId;
    }

    /** Reverses {@link #getThirdValue} for an event other than a denial, whose price holds the second value. */
    public static void setThirdValue(Event event, long value) {
        boolean isAck = event.type == EventType.ACKED;
        event.orderId = event.type == EventType.REPLACED ? value : 0;
        event.replaceQuantity = 0;
        event.executionId = event.type == EventType.REPLACED || isAck ? 0 : value;
        if (isAck && event.quantity != 0) {
            event.setOrderKey(value);
        } else if (isAck && value != 0) {
            event.orderId = event.clientOrderId - value;
            event.replaceQuantity = event.price;
            event.price = 0;
        }
    }

    public static void encodeEvent(int strategyId, Event event, long fingerprint, long[] words, int offset) {
        words[offset + HEADER] = createHeader(strategyId, event);
        words[offset + SEQUENCE] = event.sequence;
        words[offset + JOURNAL_INDEX] = event.journalIndex;
        words[offset + JOURNAL_TIME_NS] = event.journalTimeNs;
        words[offset + CLIENT_ORDER_ID] = event.clientOrderId;
        words[offset + FIRST_VALUE] = getFirstValue(event);
        words[offset + SECOND_VALUE] = getSecondValue(event);
        words[offset + THIRD_VALUE] = getThirdValue(event);
        words[offset + FINGERPRINT] = isExecution(event.type.value()) ? event.getOrderKey() : fingerprint;
    }

    /** Overwrites and returns {@code event}. */
    public static Event decodeEvent(long[] words, int offset, Event event) {
        long header = words[offset + HEADER];
        event.reset(EventType.get((short) getTypeCode(header)), words[offset + CLIENT_ORDER_ID], Reason.get((short)
                getReasonCode(header)));
        event.sequence = words[offset + SEQUENCE];
        event.journalIndex = words[offset + JOURNAL_INDEX];
        event.journalTimeNs = words[offset + JOURNAL_TIME_NS];

        event.setOrderDayCode(getOrderDayCode(header));
        event.setOrderKey(isExecution(getTypeCode(header)) ? words[offset + FINGERPRINT] : OrderKeys.NONE);
        event.isNotional = (header & NOTIONAL_FLAG) != 0;
        if (event.type == EventType.DENIED) {
            event.limitAmount = words[offset + FIRST_VALUE];
            event.usedAmount = words[offset + SECOND_VALUE];
            event.requestedAmount = words[offset + THIRD_VALUE];
        } else {
            event.quantity = words[offset + FIRST_VALUE];
            event.price = words[offset + SECOND_VALUE];
            setThirdValue(event, words[offset + THIRD_VALUE]);
        }
        setVenueIdOrScale(event, getVenueId(header));
        return event;
    }

    /** Returns the event's contribution to the state digest. Snapshots store the result, so it must not change. */
    public static long computeHash(long[] words, int offset) {
        long header = words[offset + HEADER];
        long codes = ((long) getStrategyId(header) << 32)
                | ((long) getVenueId(header) << 16)
                | ((long) getTypeCode(header) << 8)
                | getReasonCode(header);
        // Independent products with odd factors: a change of any one field changes the sum.
        long identity = codes * 0x2545F491
                + words[offset + CLIENT_ORDER_ID] * 0x4F6CDD1D
                + words[offset + JOURNAL_INDEX] * 0x6C8E9CF5;
        long first = words[offset + FIRST_VALUE];
        long second = words[offset + SECOND_VALUE];
        long third = getTypeCode(header) == REPLACED ? 0 : words[offset + THIRD_VALUE];
        return getTypeCode(header) == DENIED
                ? identity + Long.rotateLeft(first * 0x369DEA0F + second * 0x31848BAB + third * 0x7FEB352D, 42)
                : identity + Long.rotateLeft(first * 0x5851F42D + second * 0x4C957F2D + third * 0x27BB2EE7, 21);
    }
}
