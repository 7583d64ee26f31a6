/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class VenueLogonEncoder
{
    public static final int BLOCK_LENGTH = 35;
    public static final int TEMPLATE_ID = 1;
    public static final int SCHEMA_ID = 3;
    public static final int SCHEMA_VERSION = 0;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final VenueLogonEncoder parentMessage = this;
    private MutableDirectBuffer buffer;
    private int offset;
    private int limit;

    public int sbeBlockLength()
    {
        return BLOCK_LENGTH;
    }

    public int sbeTemplateId()
    {
        return TEMPLATE_ID;
    }

    public int sbeSchemaId()
    {
        return SCHEMA_ID;
    }

    public int sbeSchemaVersion()
    {
        return SCHEMA_VERSION;
    }

    public String sbeSemanticType()
    {
        return "";
    }

    public MutableDirectBuffer buffer()
    {
        return buffer;
    }

    public int offset()
    {
        return offset;
    }

    public VenueLogonEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public VenueLogonEncoder wrapAndApplyHeader(
        final MutableDirectBuffer buffer, final int offset, final MessageHeaderEncoder headerEncoder)
    {
        headerEncoder
            .wrap(buffer, offset)
            .blockLength(BLOCK_LENGTH)
            .templateId(TEMPLATE_ID)
            .schemaId(SCHEMA_ID)
            .version(SCHEMA_VERSION);

        return wrap(buffer, offset + MessageHeaderEncoder.ENCODED_LENGTH);
    }

    public int encodedLength()
    {
        return limit - offset;
    }

    public int limit()
    {
        return limit;
    }

    public void limit(final int limit)
    {
        this.limit = limit;
    }

    public static int epochId()
    {
        return 1;
    }

    public static int epochSinceVersion()
    {
        return 0;
    }

    public static int epochEncodingOffset()
    {
        return 0;
    }

    public static int epochEncodingLength()
    {
        return 8;
    }

    public static String epochMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long epochNullValue()
    {
        return -9223372036854775808L;
    }

    public static long epochMinValue()
    {
        return -9223372036854775807L;
    }

    public static long epochMaxValue()
    {
        return 9223372036854775807L;
    }

    public VenueLogonEncoder epoch(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int logonNumberId()
    {
        return 2;
    }

    public static int logonNumberSinceVersion()
    {
        return 0;
    }

    public static int logonNumberEncodingOffset()
    {
        return 8;
    }

    public static int logonNumberEncodingLength()
    {
        return 8;
    }

    public static String logonNumberMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long logonNumberNullValue()
    {
        return -9223372036854775808L;
    }

    public static long logonNumberMinValue()
    {
        return -9223372036854775807L;
    }

    public static long logonNumberMaxValue()
    {
        return 9223372036854775807L;
    }

    public VenueLogonEncoder logonNumber(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
    }


    public static int lastReportSequenceId()
    {
        return 3;
    }

    public static int lastReportSequenceSinceVersion()
    {
        return 0;
    }

    public static int lastReportSequenceEncodingOffset()
    {
        return 16;
    }

    public static int lastReportSequenceEncodingLength()
    {
        return 8;
    }

    public static String lastReportSequenceMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long lastReportSequenceNullValue()
    {
        return -9223372036854775808L;
    }

    public static long lastReportSequenceMinValue()
    {
        return -9223372036854775807L;
    }

    public static long lastReportSequenceMaxValue()
    {
        return 9223372036854775807L;
    }

    public VenueLogonEncoder lastReportSequence(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
    }


    public static int sessionIdId()
    {
        return 4;
    }

    public static int sessionIdSinceVersion()
    {
        return 0;
    }

    public static int sessionIdEncodingOffset()
    {
        return 24;
    }

    public static int sessionIdEncodingLength()
    {
        return 2;
    }

    public static String sessionIdMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static int sessionIdNullValue()
    {
        return 65535;
    }

    public static int sessionIdMinValue()
    {
        return 0;
    }

    public static int sessionIdMaxValue()
    {
        return 65534;
    }

    public VenueLogonEncoder sessionId(final int value)
    {
        buffer.putShort(offset + 24, (short)value, BYTE_ORDER);
        return this;
    }


    public static int incarnationId()
    {
        return 5;
    }

    public static int incarnationSinceVersion()
    {
        return 0;
    }

    public static int incarnationEncodingOffset()
    {
        return 26;
    }

    public static int incarnationEncodingLength()
    {
        return 8;
    }

    public static String incarnationMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long incarnationNullValue()
    {
        return -9223372036854775808L;
    }

    public static long incarnationMinValue()
    {
        return -9223372036854775807L;
    }

    public static long incarnationMaxValue()
    {
        return 9223372036854775807L;
    }

    public VenueLogonEncoder incarnation(final long value)
    {
        buffer.putLong(offset + 26, value, BYTE_ORDER);
        return this;
    }


    public static int cancelsOrdersId()
    {
        return 6;
    }

    public static int cancelsOrdersSinceVersion()
    {
        return 0;
    }

    public static int cancelsOrdersEncodingOffset()
    {
        return 34;
    }

    public static int cancelsOrdersEncodingLength()
    {
        return 1;
    }

    public static String cancelsOrdersMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static short cancelsOrdersNullValue()
    {
        return (short)255;
    }

    public static short cancelsOrdersMinValue()
    {
        return (short)0;
    }

    public static short cancelsOrdersMaxValue()
    {
        return (short)254;
    }

    public VenueLogonEncoder cancelsOrders(final short value)
    {
        buffer.putByte(offset + 34, (byte)value);
        return this;
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        return appendTo(new StringBuilder()).toString();
    }

    public StringBuilder appendTo(final StringBuilder builder)
    {
        if (null == buffer)
        {
            return builder;
        }

        final VenueLogonDecoder decoder = new VenueLogonDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
