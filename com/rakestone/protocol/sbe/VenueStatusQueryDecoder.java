/* Generated SBE (Simple Binary Encoding) message codec. */
package com.rakestone.protocol.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class VenueStatusQueryDecoder
{
    public static final int BLOCK_LENGTH = 0;
    public static final int TEMPLATE_ID = 5;
    public static final int SCHEMA_ID = 3;
    public static final int SCHEMA_VERSION = 0;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final VenueStatusQueryDecoder parentMessage = this;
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

    public VenueStatusQueryDecoder wrap(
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

    public VenueStatusQueryDecoder wrapAndApplyHeader(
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

    public VenueStatusQueryDecoder sbeRewind()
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

    private final RequestsDecoder requests = new RequestsDecoder(this);

    public static long requestsDecoderId()
    {
        return 1;
    }

    public static int requestsDecoderSinceVersion()
    {
        return 0;
    }

    public RequestsDecoder requests()
    {
        requests.wrap(buffer);
        return requests;
    }

    public static final class RequestsDecoder
        implements Iterable<RequestsDecoder>, java.util.Iterator<RequestsDecoder>
    {
        public static final int HEADER_SIZE = 4;
        private final VenueStatusQueryDecoder parentMessage;
        private DirectBuffer buffer;
        private int count;
        private int index;
        private int offset;
        private int blockLength;

        RequestsDecoder(final VenueStatusQueryDecoder parentMessage)
        {
            this.parentMessage = parentMessage;
        }

        public void wrap(final DirectBuffer buffer)
        {
            if (buffer != this.buffer)
            {
                this.buffer = buffer;
            }

            index = 0;
            final int limit = parentMessage.limit();
            parentMessage.limit(limit + HEADER_SIZE);
            blockLength = (buffer.getShort(limit + 0, BYTE_ORDER) & 0xFFFF);
            count = (buffer.getShort(limit + 2, BYTE_ORDER) & 0xFFFF);
        }

        public RequestsDecoder next()
        {
            if (index >= count)
            {
                throw new java.util.NoSuchElementException();
            }

            offset = parentMessage.limit();
            parentMessage.limit(offset + blockLength);
            ++index;

            return this;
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

        public int actingBlockLength()
        {
            return blockLength;
        }

        public int actingVersion()
        {
            return parentMessage.actingVersion;
        }

        public int count()
        {
            return count;
        }

        public java.util.Iterator<RequestsDecoder> iterator()
        {
            return this;
        }

        public void remove()
        {
            throw new UnsupportedOperationException();
        }

        public boolean hasNext()
        {
            return index < count;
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

        public long requestNumber()
        {
            return buffer.getLong(offset + 0, BYTE_ORDER);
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

        public long clientOrderId()
        {
            return buffer.getLong(offset + 8, BYTE_ORDER);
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

        public int strategyId()
        {
            return (buffer.getShort(offset + 16, BYTE_ORDER) & 0xFFFF);
        }


        public StringBuilder appendTo(final StringBuilder builder)
        {
            if (null == buffer)
            {
                return builder;
            }

            builder.append('(');
            builder.append("requestNumber=");
            builder.append(this.requestNumber());
            builder.append('|');
            builder.append("clientOrderId=");
            builder.append(this.clientOrderId());
            builder.append('|');
            builder.append("strategyId=");
            builder.append(this.strategyId());
            builder.append(')');

            return builder;
        }
        
        public RequestsDecoder sbeSkip()
        {

            return this;
        }
    }

    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final VenueStatusQueryDecoder decoder = new VenueStatusQueryDecoder();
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
        builder.append("[VenueStatusQuery](sbeTemplateId=");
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
        builder.append("requests=[");
        final int requestsOriginalOffset = requests.offset;
        final int requestsOriginalIndex = requests.index;
        final RequestsDecoder requests = this.requests();
        if (requests.count() > 0)
        {
            while (requests.hasNext())
            {
                requests.next().appendTo(builder);
                builder.append(',');
            }
            builder.setLength(builder.length() - 1);
        }
        requests.offset = requestsOriginalOffset;
        requests.index = requestsOriginalIndex;
        builder.append(']');

        limit(originalLimit);

        return builder;
    }
    
    public VenueStatusQueryDecoder sbeSkip()
    {
        sbeRewind();
        RequestsDecoder requests = this.requests();
        if (requests.count() > 0)
        {
            while (requests.hasNext())
            {
                requests.next();
                requests.sbeSkip();
            }
        }

        return this;
    }
}
