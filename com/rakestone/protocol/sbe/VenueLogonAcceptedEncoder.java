/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class VenueLogonAcceptedEncoder
{
    public static final int BLOCK_LENGTH = 60;
    public static final int TEMPLATE_ID = 20;
    public static final int SCHEMA_ID = 3;
    public static final int SCHEMA_VERSION = 0;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final VenueLogonAcceptedEncoder parentMessage = this;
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

    public VenueLogonAcceptedEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public VenueLogonAcceptedEncoder wrapAndApplyHeader(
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

    public static int lastRequestNumberId()
    {
        return 1;
    }

    public static int lastRequestNumberSinceVersion()
    {
        return 0;
    }

    public static int lastRequestNumberEncodingOffset()
    {
        return 0;
    }

    public static int lastRequestNumberEncodingLength()
    {
        return 8;
    }

    public static String lastRequestNumberMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long lastRequestNumberNullValue()
    {
        return -9223372036854775808L;
    }

    public static long lastRequestNumberMinValue()
    {
        return -9223372036854775807L;
    }

    public static long lastRequestNumberMaxValue()
    {
        return 9223372036854775807L;
    }

    public VenueLogonAcceptedEncoder lastRequestNumber(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int lastReportSequenceId()
    {
        return 2;
    }

    public static int lastReportSequenceSinceVersion()
    {
        return 0;
    }

    public static int lastReportSequenceEncodingOffset()
    {
        return 8;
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

    public VenueLogonAcceptedEncoder lastReportSequence(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
    }


    public static int maxRequestsPerSecondId()
    {
        return 3;
    }

    public static int maxRequestsPerSecondSinceVersion()
    {
        return 0;
    }

    public static int maxRequestsPerSecondEncodingOffset()
    {
        return 16;
    }

    public static int maxRequestsPerSecondEncodingLength()
    {
        return 4;
    }

    public static String maxRequestsPerSecondMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static int maxRequestsPerSecondNullValue()
    {
        return -2147483648;
    }

    public static int maxRequestsPerSecondMinValue()
    {
        return -2147483647;
    }

    public static int maxRequestsPerSecondMaxValue()
    {
        return 2147483647;
    }

    public VenueLogonAcceptedEncoder maxRequestsPerSecond(final int value)
    {
        buffer.putInt(offset + 16, value, BYTE_ORDER);
        return this;
    }


    public static int incarnationId()
    {
        return 4;
    }

    public static int incarnationSinceVersion()
    {
        return 0;
    }

    public static int incarnationEncodingOffset()
    {
        return 20;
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

    public VenueLogonAcceptedEncoder incarnation(final long value)
    {
        buffer.putLong(offset + 20, value, BYTE_ORDER);
        return this;
    }


    public static int retainedReportSequenceId()
    {
        return 5;
    }

    public static int retainedReportSequenceSinceVersion()
    {
        return 0;
    }

    public static int retainedReportSequenceEncodingOffset()
    {
        return 28;
    }

    public static int retainedReportSequenceEncodingLength()
    {
        return 8;
    }

    public static String retainedReportSequenceMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long retainedReportSequenceNullValue()
    {
        return -9223372036854775808L;
    }

    public static long retainedReportSequenceMinValue()
    {
        return -9223372036854775807L;
    }

    public static long retainedReportSequenceMaxValue()
    {
        return 9223372036854775807L;
    }

    public VenueLogonAcceptedEncoder retainedReportSequence(final long value)
    {
        buffer.putLong(offset + 28, value, BYTE_ORDER);
        return this;
    }


    public static int venueNameId()
    {
        return 6;
    }

    public static int venueNameSinceVersion()
    {
        return 0;
    }

    public static int venueNameEncodingOffset()
    {
        return 36;
    }

    public static int venueNameEncodingLength()
    {
        return 24;
    }

    public static String venueNameMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static byte venueNameNullValue()
    {
        return (byte)0;
    }

    public static byte venueNameMinValue()
    {
        return (byte)32;
    }

    public static byte venueNameMaxValue()
    {
        return (byte)126;
    }

    public static int venueNameLength()
    {
        return 24;
    }


    public VenueLogonAcceptedEncoder venueName(final int index, final byte value)
    {
        if (index < 0 || index >= 24)
        {
            throw new IndexOutOfBoundsException("index out of range: index=" + index);
        }

        final int pos = offset + 36 + (index * 1);
        buffer.putByte(pos, value);

        return this;
    }

    public static String venueNameCharacterEncoding()
    {
        return java.nio.charset.StandardCharsets.US_ASCII.name();
    }

    public VenueLogonAcceptedEncoder putVenueName(final byte[] src, final int srcOffset)
    {
        final int length = 24;
        if (srcOffset < 0 || srcOffset > (src.length - length))
        {
            throw new IndexOutOfBoundsException("Copy will go out of range: offset=" + srcOffset);
        }

        buffer.putBytes(offset + 36, src, srcOffset, length);

        return this;
    }

    public VenueLogonAcceptedEncoder venueName(final String src)
    {
        final int length = 24;
        final int srcLength = null == src ? 0 : src.length();
        if (srcLength > length)
        {
            throw new IndexOutOfBoundsException("String too large for copy: byte length=" + srcLength);
        }

        buffer.putStringWithoutLengthAscii(offset + 36, src);

        for (int start = srcLength; start < length; ++start)
        {
            buffer.putByte(offset + 36 + start, (byte)0);
        }

        return this;
    }

    public VenueLogonAcceptedEncoder venueName(final CharSequence src)
    {
        final int length = 24;
        final int srcLength = null == src ? 0 : src.length();
        if (srcLength > length)
        {
            throw new IndexOutOfBoundsException("CharSequence too large for copy: byte length=" + srcLength);
        }

        buffer.putStringWithoutLengthAscii(offset + 36, src);

        for (int start = srcLength; start < length; ++start)
        {
            buffer.putByte(offset + 36 + start, (byte)0);
        }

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

        final VenueLogonAcceptedDecoder decoder = new VenueLogonAcceptedDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
