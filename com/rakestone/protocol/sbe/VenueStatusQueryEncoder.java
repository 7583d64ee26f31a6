/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class VenueStatusQueryEncoder
{
    public static final int BLOCK_LENGTH = 0;
    public static final int TEMPLATE_ID = 5;
    public static final int SCHEMA_ID = 3;
    public static final int SCHEMA_VERSION = 0;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final VenueStatusQueryEncoder parentMessage = this;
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

    public VenueStatusQueryEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public VenueStatusQueryEncoder wrapAndApplyHeader(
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

    private final RequestsEncoder requests = new RequestsEncoder(this);

    public static long requestsId()
    {
        return 1;
    }

    public RequestsEncoder requestsCount(final int count)
    {
        requests.wrap(buffer, count);
        return requests;
    }

    public static final class RequestsEncoder
    {
        public static final int HEADER_SIZE = 4;
        private final VenueStatusQueryEncoder parentMessage;
        private MutableDirectBuffer buffer;
        private int count;
        private int index;
        private int offset;
        private int initialLimit;

        RequestsEncoder(final VenueStatusQueryEncoder parentMessage)
        {
            this.parentMessage = parentMessage;
        }

        public void wrap(final MutableDirectBuffer buffer, final int count)
        {
            if (count < 0 || count > 65534)
            {
                throw new IllegalArgumentException("count outside allowed range: count=" + count);
            }

            if (buffer != this.buffer)
            {
                this.buffer = buffer;
            }

            index = 0;
            this.count = count;
            final int limit = parentMessage.limit();
            initialLimit = limit;
            parentMessage.limit(limit + HEADER_SIZE);
            buffer.putShort(limit + 0, (short)18, BYTE_ORDER);
            buffer.putShort(limit + 2, (short)count, BYTE_ORDER);
        }

        public RequestsEncoder next()
        {
            if (index >= count)
            {
                throw new java.util.NoSuchElementException();
            }

            offset = parentMessage.limit();
            parentMessage.limit(offset + sbeBlockLength());
            ++index;

            return this;
        }

        public int resetCountToIndex()
        {
            count = index;
            buffer.putShort(initialLimit + 2, (short)count, BYTE_ORDER);

            return count;
        }

        public static int countMinValue()
        {
            return 0;
        }

        public static int countMaxValue()
        {
            return 65534;
        }

        public static int sbeHeaderSize()
        {
            return HEADER_SIZE;
        }

        public static int sbeBlockLength()
        {
            return 18;
        }

        public static int requestNumberId()
        {
            return 2;
        }

        public static int requestNumberSinceVersion()
        {
            return 0;
        }

        public static int requestNumberEncodingOffset()
        {
            return 0;
        }

        public static int requestNumberEncodingLength()
        {
            return 8;
        }

        public static String requestNumberMetaAttribute(final MetaAttribute metaAttribute)
        {
            if (MetaAttribute.PRESENCE == metaAttribute)
            {
                return "required";
            }

            return "";
        }

        public static long requestNumberNullValue()
        {
            return -9223372036854775808L;
        }

        public static long requestNumberMinValue()
        {
            return -9223372036854775807L;
        }

        public static long requestNumberMaxValue()
        {
            return 9223372036854775807L;
        }

        public RequestsEncoder requestNumber(final long value)
        {
            buffer.putLong(offset + 0, value, BYTE_ORDER);
            return this;
        }


        public static int clientOrderIdId()
        {
            return 3;
        }

        public static int clientOrderIdSinceVersion()
        {
            return 0;
        }

        public static int clientOrderIdEncodingOffset()
        {
            return 8;
        }

        public static int clientOrderIdEncodingLength()
        {
            return 8;
        }

        public static String clientOrderIdMetaAttribute(final MetaAttribute metaAttribute)
        {
            if (MetaAttribute.PRESENCE == metaAttribute)
            {
                return "required";
            }

            return "";
        }

        public static long clientOrderIdNullValue()
        {
            return -9223372036854775808L;
        }

        public static long clientOrderIdMinValue()
        {
            return -9223372036854775807L;
        }

        public static long clientOrderIdMaxValue()
        {
            return 9223372036854775807L;
        }

        public RequestsEncoder clientOrderId(final long value)
        {
            buffer.putLong(offset + 8, value, BYTE_ORDER);
            return this;
        }


        public static int strategyIdId()
        {
            return 4;
        }

        public static int strategyIdSinceVersion()
        {
            return 0;
        }

        public static int strategyIdEncodingOffset()
        {
            return 16;
        }

        public static int strategyIdEncodingLength()
        {
            return 2;
        }

        public static String strategyIdMetaAttribute(final MetaAttribute metaAttribute)
        {
            if (MetaAttribute.PRESENCE == metaAttribute)
            {
                return "required";
            }

            return "";
        }

        public static int strategyIdNullValue()
        {
            return 65535;
        }

        public static int strategyIdMinValue()
        {
            return 0;
        }

        public static int strategyIdMaxValue()
        {
            return 65534;
        }

        public RequestsEncoder strategyId(final int value)
        {
            buffer.putShort(offset + 16, (short)value, BYTE_ORDER);
            return this;
        }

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

        final VenueStatusQueryDecoder decoder = new VenueStatusQueryDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
