/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class VenueLogonDecoder
{
    public static final int BLOCK_LENGTH = 35;
    public static final int TEMPLATE_ID = 1;
    public static final int SCHEMA_ID = 3;
    public static final int SCHEMA_VERSION = 0;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final VenueLogonDecoder parentMessage = this;
    private DirectBuffer buffer;
    private int offset;
    private int limit;
    int actingBlockLength;
    int actingVersion;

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

    public DirectBuffer buffer()
    {
        return buffer;
    }

    public int offset()
    {
        return offset;
    }

    public VenueLogonDecoder wrap(
        final DirectBuffer buffer,
        final int offset,
        final int actingBlockLength,
        final int actingVersion)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        this.actingBlockLength = actingBlockLength;
        this.actingVersion = actingVersion;
        limit(offset + actingBlockLength);

        return this;
    }

    public VenueLogonDecoder wrapAndApplyHeader(
        final DirectBuffer buffer,
        final int offset,
        final MessageHeaderDecoder headerDecoder)
    {
        headerDecoder.wrap(buffer, offset);

        final int templateId = headerDecoder.templateId();
        if (TEMPLATE_ID != templateId)
        {
            throw new IllegalStateException("Invalid TEMPLATE_ID: " + templateId);
        }

        return wrap(
            buffer,
            offset + MessageHeaderDecoder.ENCODED_LENGTH,
            headerDecoder.blockLength(),
            headerDecoder.version());
    }

    public VenueLogonDecoder sbeRewind()
    {
        return wrap(buffer, offset, actingBlockLength, actingVersion);
    }

    public int sbeDecodedLength()
    {
        final int currentLimit = limit();
        sbeSkip();
        final int decodedLength = encodedLength();
        limit(currentLimit);

        return decodedLength;
    }

    public int actingVersion()
    {
        return actingVersion;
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

    public long epoch()
    {
        return buffer.getLong(offset + 0, BYTE_ORDER);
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

    public long logonNumber()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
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

    public long lastReportSequence()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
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

    public int sessionId()
    {
        return (buffer.getShort(offset + 24, BYTE_ORDER) & 0xFFFF);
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

    public long incarnation()
    {
        return buffer.getLong(offset + 26, BYTE_ORDER);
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

    public short cancelsOrders()
    {
        return ((short)(buffer.getByte(offset + 34) & 0xFF));
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final VenueLogonDecoder decoder = new VenueLogonDecoder();
        decoder.wrap(buffer, offset, actingBlockLength, actingVersion);

        return decoder.appendTo(new StringBuilder()).toString();
    }

    public StringBuilder appendTo(final StringBuilder builder)
    {
        if (null == buffer)
        {
            return builder;
        }

        final int originalLimit = limit();
        limit(offset + actingBlockLength);
        builder.append("[VenueLogon](sbeTemplateId=");
        builder.append(TEMPLATE_ID);
        builder.append("|sbeSchemaId=");
        builder.append(SCHEMA_ID);
        builder.append("|sbeSchemaVersion=");
        if (parentMessage.actingVersion != SCHEMA_VERSION)
        {
            builder.append(parentMessage.actingVersion);
            builder.append('/');
        }
        builder.append(SCHEMA_VERSION);
        builder.append("|sbeBlockLength=");
        if (actingBlockLength != BLOCK_LENGTH)
        {
            builder.append(actingBlockLength);
            builder.append('/');
        }
        builder.append(BLOCK_LENGTH);
        builder.append("):");
        builder.append("epoch=");
        builder.append(this.epoch());
        builder.append('|');
        builder.append("logonNumber=");
        builder.append(this.logonNumber());
        builder.append('|');
        builder.append("lastReportSequence=");
        builder.append(this.lastReportSequence());
        builder.append('|');
        builder.append("sessionId=");
        builder.append(this.sessionId());
        builder.append('|');
        builder.append("incarnation=");
        builder.append(this.incarnation());
        builder.append('|');
        builder.append("cancelsOrders=");
        builder.append(this.cancelsOrders());

        limit(originalLimit);

        return builder;
    }
    
    public VenueLogonDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
