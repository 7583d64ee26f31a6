/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

@SuppressWarnings("all")
public enum EventType
{
    ACKED((short)1),

    DENIED((short)2),

    ACCEPTED((short)3),

    REJECTED((short)4),

    FILLED((short)5),

    CANCELED((short)6),

    BUSTED((short)7),

    REPLACED((short)8),

    REPLACE_REJECTED((short)9),

    CANCEL_REJECTED((short)10),

    ID_CONFLICT((short)11),

    SESSION_DOWN((short)12),

    SESSION_UP((short)13),

    DAY_CLOSED((short)14),

    /**
     * To be used to represent not present or null.
     */
    NULL_VAL((short)255);

    private final short value;

    EventType(final short value)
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
    public static EventType get(final short value)
    {
        switch (value)
        {
            case 1: return ACKED;
            case 2: return DENIED;
            case 3: return ACCEPTED;
            case 4: return REJECTED;
            case 5: return FILLED;
            case 6: return CANCELED;
            case 7: return BUSTED;
            case 8: return REPLACED;
            case 9: return REPLACE_REJECTED;
            case 10: return CANCEL_REJECTED;
            case 11: return ID_CONFLICT;
            case 12: return SESSION_DOWN;
            case 13: return SESSION_UP;
            case 14: return DAY_CLOSED;
            case 255: return NULL_VAL;
        }

        throw new IllegalArgumentException("Unknown value: " + value);
    }
}
