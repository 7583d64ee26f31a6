package com.rakestone.fixvenue;

import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.Map;
import java.util.Objects;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;

/** The values of one enumerated FIX field that the venue supports. */
record FixCodes<T>(int tag, Map<T, Character> codes) {
    static final FixCodes<Side> SIDES = new FixCodes<>(
            quickfix.field.Side.FIELD,
            Map.of(
                    Side.BUY, quickfix.field.Side.BUY,
                    Side.SELL, quickfix.field.Side.SELL,
                    Side.SELL_SHORT, quickfix.field.Side.SELL_SHORT));

    static final FixCodes<TimeInForce> TIMES_IN_FORCE = new FixCodes<>(
            quickfix.field.TimeInForce.FIELD,
            Map.of(
                    TimeInForce.DAY, quickfix.field.TimeInForce.DAY,
                    TimeInForce.IOC, quickfix.field.TimeInForce.IMMEDIATE_OR_CANCEL,
                    TimeInForce.FOK, quickfix.field.TimeInForce.FILL_OR_KILL));

    T readValue(FieldMap message) throws FieldNotFound, IncorrectTagValue {
        char code = message.getChar(tag);
        for (Map.Entry<T, Character> entry : codes.entrySet()) {
            if (entry.getValue() == code) {
                return entry.getKey();
            }
        }
        throw new IncorrectTagValue(tag, String.valueOf(code));
    }

    void writeValue(FieldMap message, T value) {
        message.setChar(tag, Objects.requireNonNull(codes.get(value)));
    }
}
