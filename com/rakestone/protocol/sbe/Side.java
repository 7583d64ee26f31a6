/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

@SuppressWarnings("all")
public enum Side
{
    BUY((short)1),

    SELL((short)2),


    /**
     * From version 3. Every limit counts it as a sell
     */
    SELL_SHORT((short)3),

    /**
     * To be used to represent not present or null.
     */
    NULL_VAL((short)255);

    private final short value;

    Side(final short value)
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
    public static Side get(final short value)
    {
        switch (value)
        {
            case 1: return BUY;
            case 2: return SELL;
            case 3: return SELL_SHORT;
            case 255: return NULL_VAL;
        }

        throw new IllegalArgumentException("Unknown value: " + value);
    }
}
