/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

@SuppressWarnings("all")
public enum Reason
{
    NONE((short)0),

    NOTIONAL_LIMIT((short)1),

    POSITION_LIMIT((short)2),

    RATE_LIMIT((short)3),

    ORDER_LIMIT((short)4),

    INVALID_ORDER((short)5),

    UNKNOWN_ORDER((short)6),

    SESSION_DOWN((short)7),

    CAPACITY((short)8),

    HALTED((short)9),

    NOT_PERMITTED((short)10),

    DAY_CLOSED((short)11),

    CANCEL_PENDING((short)12),

    TOO_MANY_REPLACES((short)13),

    ALLOCATION_UNAVAILABLE((short)14),

    VENUE_THROTTLE((short)15),

    LIMIT_MISSING((short)16),

    VENUE_BREAK((short)17),

    REPLACE_CAPACITY((short)18),

    OPEN_NOTIONAL_LIMIT((short)24),

    REDUCE_ONLY((short)25),

    STRATEGY_RATE_LIMIT((short)26),

    FIRM_LIMIT((short)27),

    SELF_TRADE((short)28),

    ORDER_TOO_OLD((short)36),

    CANCEL_REQUESTED((short)40),

    CANCEL_ALL((short)41),

    KILL_SWITCH((short)42),

    STRATEGY_DISCONNECTED((short)43),

    SEND_DEADLINE((short)44),

    UNSENT((short)45),

    UNANSWERED_REQUEST((short)46),

    IOC_EXPIRED((short)60),

    DAY_EXPIRED((short)61),

    VENUE_UNSOLICITED((short)62),

    VENUE_DISCONNECT((short)63),

    VENUE_DIRECT_CANCEL((short)64),

    VENUE_REJECTED((short)65),

    VENUE_PRICE_BAND((short)66),

    TOO_LATE((short)67),

    VENUE_POST_ONLY((short)68),

    PREVIOUS_DAY((short)80),

    CORRECTION((short)81),

    TARGET_ID_EVICTED((short)87),

    VENUE_QUANTITY_UNKNOWN((short)104),

    REPLACE_SUPERSEDED((short)111),

    /**
     * To be used to represent not present or null.
     */
    NULL_VAL((short)255);

    private final short value;

    Reason(final short value)
    {
        this.value = value;
    }

    /**
     * The raw encoded value in the Java type representation.
     *
     * @return the raw value encoded.
     */
    public short value()
    {
        return value;
    }

    /**
     * Lookup the enum value representing the value.
     *
     * @param value encoded to be looked up.
     * @return the enum value representing the value.
     */
    public static Reason get(final short value)
    {
        switch (value)
        {
            case 0: return NONE;
            case 1: return NOTIONAL_LIMIT;
            case 2: return POSITION_LIMIT;
            case 3: return RATE_LIMIT;
            case 4: return ORDER_LIMIT;
            case 5: return INVALID_ORDER;
            case 6: return UNKNOWN_ORDER;
            case 7: return SESSION_DOWN;
            case 8: return CAPACITY;
            case 9: return HALTED;
            case 10: return NOT_PERMITTED;
            case 11: return DAY_CLOSED;
            case 12: return CANCEL_PENDING;
            case 13: return TOO_MANY_REPLACES;
            case 14: return ALLOCATION_UNAVAILABLE;
            case 15: return VENUE_THROTTLE;
            case 16: return LIMIT_MISSING;
            case 17: return VENUE_BREAK;
            case 18: return REPLACE_CAPACITY;
            case 24: return OPEN_NOTIONAL_LIMIT;
            case 25: return REDUCE_ONLY;
            case 26: return STRATEGY_RATE_LIMIT;
            case 27: return FIRM_LIMIT;
            case 28: return SELF_TRADE;
            case 36: return ORDER_TOO_OLD;
            case 40: return CANCEL_REQUESTED;
            case 41: return CANCEL_ALL;
            case 42: return KILL_SWITCH;
            case 43: return STRATEGY_DISCONNECTED;
            case 44: return SEND_DEADLINE;
            case 45: return UNSENT;
            case 46: return UNANSWERED_REQUEST;
            case 60: return IOC_EXPIRED;
            case 61: return DAY_EXPIRED;
            case 62: return VENUE_UNSOLICITED;
            case 63: return VENUE_DISCONNECT;
            case 64: return VENUE_DIRECT_CANCEL;
            case 65: return VENUE_REJECTED;
            case 66: return VENUE_PRICE_BAND;
            case 67: return TOO_LATE;
            case 68: return VENUE_POST_ONLY;
            case 80: return PREVIOUS_DAY;
            case 81: return CORRECTION;
            case 87: return TARGET_ID_EVICTED;
            case 104: return VENUE_QUANTITY_UNKNOWN;
            case 111: return REPLACE_SUPERSEDED;
            case 255: return NULL_VAL;
        }

        throw new IllegalArgumentException("Unknown value: " + value);
    }
}
