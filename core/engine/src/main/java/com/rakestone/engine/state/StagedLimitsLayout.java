package com.rakestone.engine.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.StagedLimitsDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The values in the body of a StagedLimits entry: one word for each {@link LimitType}. Optional types follow the schema's
 * fields, up to the last one that is set. They are stored minus {@code UNSET}, so that padding with zeros sets none.
 */
public final class StagedLimitsLayout {
    private static final int FIRST_OFFSET = StagedLimitsDecoder.maxGrossNotionalEncodingOffset();
    public static final int MAX_LENGTH = FIRST_OFFSET + LimitType.ALL.size() * Long.BYTES;

    private StagedLimitsLayout() {}

    public static boolean isValidEntry(int entryType, int bodyLength) {
        return entryType == StagedLimitsDecoder.TEMPLATE_ID
                && bodyLength >= StagedLimitsDecoder.BLOCK_LENGTH
                && bodyLength <= MAX_LENGTH
                && bodyLength % Long.BYTES == 0;
    }

    /** {@code body} must be padded to {@link #MAX_LENGTH}. */
    public static long getLimit(DirectBuffer body, LimitType type) {
        return body.getLong(getOffset(type), LITTLE_ENDIAN) + getBias(type);
    }

    /** Returns the body length that the value needs. */
    public static int putLimit(MutableDirectBuffer body, LimitType type, long value) {
        body.putLong(getOffset(type), value - getBias(type), LITTLE_ENDIAN);
        return type.isRequired() || value == LimitType.UNSET
                ? StagedLimitsDecoder.BLOCK_LENGTH
                : getOffset(type) + Long.BYTES;
    }

    private static int getOffset(LimitType type) {
        return FIRST_OFFSET + type.getIndex() * Long.BYTES;
    }

    private static long getBias(LimitType type) {
        return type.isRequired() ? 0 : LimitType.UNSET;
    }
}
