package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageOverflowException;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXValueOverflowException;
import com.rakestone.protocol.Prices;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The fields of one received message. Of a repeated tag, the first value counts. */
final class ReceivedFields {
    static final int MAX_VALUE_LENGTH = 1023;

    /** The result of {@link #getCode} for a value that is absent, or longer than one character. */
    static final char NO_CODE = 0;

    private static final int MAX_FIELD_COUNT = 256;

    private final FIXMessage message = new FIXMessage(MAX_FIELD_COUNT, MAX_VALUE_LENGTH + 1);

    /** Returns null, or why only the fields before some point are available. */
    @Nullable
    String parseBody(ByteBuffer body) {
        try {
            return message.get(body) ? null : "a field is not in the format TAG=VALUE";
        } catch (FIXMessageOverflowException overflow) {
            return "it has more than " + MAX_FIELD_COUNT + " fields";
        } catch (FIXValueOverflowException overflow) {
            return "tag " + message.tagAt(message.getFieldCount()) + " has more than " + MAX_VALUE_LENGTH + " bytes";
        }
    }

    @Nullable
    FIXValue findValue(int tag) {
        return message.valueOf(tag);
    }

    FIXValue getRequiredText(int tag) throws InvalidFieldException {
        FIXValue value = findValue(tag);
        if (value == null || value.length() == 0) {
            throw createError(tag, "an ID");
        }
        return value;
    }

    /** Returns an empty text for an absent tag. */
    CharSequence getText(int tag) {
        FIXValue value = findValue(tag);
        return value == null ? "" : value;
    }

    char getCode(int tag) {
        FIXValue value = findValue(tag);
        return value == null || value.length() != 1 ? NO_CODE : value.charAt(0);
    }

    boolean hasFlag(int tag) {
        return getCode(tag) == 'Y';
    }

    /** Returns {@link Decimals#INVALID} unless the tag has a whole number. */
    long findCount(int tag) {
        return Decimals.parseCount(findValue(tag));
    }

    long getCount(int tag) throws InvalidFieldException {
        long count = findCount(tag);
        if (count == Decimals.INVALID) {
            throw createError(tag, "a whole number");
        }
        return count;
    }

    /** Returns units of 0.0001, rounded half up. */
    long getPrice(int tag) throws InvalidFieldException {
        long price = Decimals.parseScaled(getText(tag), Prices.DECIMAL_PLACES);
        if (price == Decimals.INVALID) {
            throw createError(tag, "a price");
        }
        return price;
    }

    InvalidFieldException createError(int tag, String expected) {
        return new InvalidFieldException(tag, findValue(tag), expected);
    }
}
