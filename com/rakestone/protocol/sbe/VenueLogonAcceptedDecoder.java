/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class VenueLogonAcceptedDecoder
{
    public static final int BLOCK_LENGTH = 60;
    public static final int TEMPLATE_ID = 20;
    public static final int SCHEMA_ID = 3;
    public static final int SCHEMA_VERSION = 0;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final VenueLogonAcceptedDecoder parentMessage = this;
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

    public VenueLogonAcceptedDecoder wrap(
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

    public VenueLogonAcceptedDecoder wrapAndApplyHeader(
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

    public VenueLogonAcceptedDecoder sbeRewind()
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

    public long lastRequestNumber()
    {
        return buffer.getLong(offset + 0, BYTE_ORDER);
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

    public long lastReportSequence()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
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

    public int maxRequestsPerSecond()
    {
        return buffer.getInt(offset + 16, BYTE_ORDER);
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

    public long incarnation()
    {
        return buffer.getLong(offset + 20, BYTE_ORDER);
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

    public long retainedReportSequence()
    {
        return buffer.getLong(offset + 28, BYTE_ORDER);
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


    public byte venueName(final int index)
    {
        if (index < 0 || index >= 24)
        {
            throw new IndexOutOfBoundsException("index out of range: index=" + index);
        }

        final int pos = offset + 36 + (index * 1);

        return buffer.getByte(pos);
    }


    public static String venueNameCharacterEncoding()
    {
        return java.nio.charset.StandardCharsets.US_ASCII.name();
    }

    public int getVenueName(final byte[] dst, final int dstOffset)
    {
        final int length = 24;
        if (dstOffset < 0 || dstOffset > (dst.length - length))
        {
            throw new IndexOutOfBoundsException("Copy will go out of range: offset=" + dstOffset);
        }

        buffer.getBytes(offset + 36, dst, dstOffset, length);

        return length;
    }

    public String venueName()
    {
        final byte[] dst = new byte[24];
        buffer.getBytes(offset + 36, dst, 0, 24);

        int end = 0;
        for (; end < 24 && dst[end] != 0; ++end);

        return new String(dst, 0, end, java.nio.charset.StandardCharsets.US_ASCII);
    }


    public int getVenueName(final Appendable value)
    {
        for (int i = 0; i < 24; ++i)
        {
            final int c = buffer.getByte(offset + 36 + i) & 0xFF;
            if (c == 0)
            {
                return i;
            }

            try
            {
                value.append(c > 127 ? '?' : (char)c);
            }
            catch (final java.io.IOException ex)
            {
                throw new java.io.UncheckedIOException(ex);
            }
        }

        return 24;
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final VenueLogonAcceptedDecoder decoder = new VenueLogonAcceptedDecoder();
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
        builder.append("[VenueLogonAccepted](sbeTemplateId=");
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
        builder.append("lastRequestNumber=");
        builder.append(this.lastRequestNumber());
        builder.append('|');
        builder.append("lastReportSequence=");
        builder.append(this.lastReportSequence());
        builder.append('|');
        builder.append("maxRequestsPerSecond=");
        builder.append(this.maxRequestsPerSecond());
        builder.append('|');
        builder.append("incarnation=");
        builder.append(this.incarnation());
        builder.append('|');
        builder.append("retainedReportSequence=");
        builder.append(this.retainedReportSequence());
        builder.append('|');
        builder.append("venueName=");
        for (int i = 0; i < venueNameLength() && this.venueName(i) > 0; i++)
        {
            builder.append((char)this.venueName(i));
        }

        limit(originalLimit);

        return builder;
    }
    
    public VenueLogonAcceptedDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
