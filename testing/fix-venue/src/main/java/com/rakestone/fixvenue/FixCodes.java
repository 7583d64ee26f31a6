package com.rakestone.fixvenue;

import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;

/** The values of one enumerated FIX field that the venue supports. {@code codes} has one character for each value. */
record FixCodes<T>(int tag, List<T> values, String codes) {
    static final FixCodes<Side> SIDES =
            new FixCodes<>(quickfix.field.Side.FIELD, List.of(Side.BUY, Side.SELL, Side.SELL_SHORT), "125");

    static final FixCodes<TimeInForce> TIMES_IN_FORCE =
            new FixCodes<>(quickfix.field.TimeInForce.FIELD, OrderTerms.TIMES_IN_FORCE, "03427");

    @Nullable
    T findValue(char code) {
        int index = codes.indexOf(code);
        return index < 0 ? null : values.get(index);
    }

    T readValue(FieldMap message) throws FieldNotFound, IncorrectTagValue {
        T value = findValue(message.getChar(tag));
        if (value == null) {
            throw new IncorrectTagValue(tag, message.getString(tag));
        }
        return value;
    }

    char getCode(T value) {
        return codes.charAt(values.indexOf(value));
    }
}
