package com.rakestone.fixvenue;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.field.ExecInst;
import quickfix.field.MaxFloor;
import quickfix.field.OrdType;
import quickfix.field.PegOffsetValue;
import quickfix.field.Price;
import quickfix.field.StopPx;

/** Decodes OrdType, and the fields that it requires, of a new order or a replace. */
final class OrderTypeParser {
    private static final int PEG_PRICE_TYPE = 1094;
    private static final List<PegType> PEG_TYPES = List.of(PegType.PRIMARY, PegType.MARKET, PegType.MIDPOINT);
    private static final FixCodes<PegType> PEG_PRICE_TYPES = new FixCodes<>(PEG_PRICE_TYPE, PEG_TYPES, "542");
    private static final FixCodes<PegType> PEG_INSTRUCTIONS = new FixCodes<>(ExecInst.FIELD, PEG_TYPES, "RPM");

    private OrderTypeParser() {}

    /** Follows the decoding of the time in force, and sets the price and the instructions of {@code request}. */
    static void parseType(Message message, FixRequest request, Scale scale) throws FieldNotFound, IncorrectTagValue {
        char code = message.getChar(OrdType.FIELD);
        OrderType type = switch (code) {
            case OrdType.LIMIT, OrdType.LIMIT_ON_CLOSE, OrdType.PEGGED -> OrderType.LIMIT;
            case OrdType.MARKET, OrdType.MARKET_ON_CLOSE -> OrderType.MARKET;
            case OrdType.STOP_STOP_LOSS -> OrderType.STOP;
            case OrdType.STOP_LIMIT -> OrderType.STOP_LIMIT;
            default -> throw new IncorrectTagValue(OrdType.FIELD, message.getString(OrdType.FIELD));
        };
        if (code == OrdType.LIMIT_ON_CLOSE || code == OrdType.MARKET_ON_CLOSE) {
            request.timeInForce = TimeInForce.AT_THE_CLOSE;
        }
        request.hasPrice = type.hasLimitPrice();
        if (request.hasPrice) {
            request.price = parsePrice(message, Price.FIELD, scale);
        } else if (message.isSetField(Price.FIELD)) {
            throw new IncorrectTagValue(Price.FIELD, message.getString(Price.FIELD));
        }
        OrderInstructions instructions = OrderInstructions.NONE;
        if (type != OrderType.LIMIT) {
            instructions = instructions.withOrderType(type).withUnprotected(!request.hasPrice);
        }
        if (type.hasStopPrice()) {
            instructions = instructions.withStopPrice(parsePrice(message, StopPx.FIELD, scale));
        }
        if (code == OrdType.PEGGED) {
            long offset =
                    message.isSetField(PegOffsetValue.FIELD) ? parsePrice(message, PegOffsetValue.FIELD, scale) : 0;
            instructions = instructions.withPeg(parsePegType(message), offset);
        }
        if (message.isSetField(MaxFloor.FIELD)) {
            instructions = instructions.withDisplayQuantity(parseDisplayQuantity(message, request.quantity, scale));
        }
        request.instructions = instructions;
    }

    private static long parseDisplayQuantity(Message message, long quantity, Scale scale)
            throws FieldNotFound, IncorrectTagValue {
        long displayQuantity = RequestParser.parseInteger(message, MaxFloor.FIELD, scale.quantityDecimals());
        if (displayQuantity < 1 || displayQuantity > quantity) {
            throw new IncorrectTagValue(MaxFloor.FIELD, message.getString(MaxFloor.FIELD));
        }
        return displayQuantity;
    }

    private static PegType parsePegType(Message message) throws FieldNotFound, IncorrectTagValue {
        if (message.isSetField(PEG_PRICE_TYPE)) {
            return PEG_PRICE_TYPES.readValue(message);
        }
        String codes = message.getString(ExecInst.FIELD);
        for (int index = 0; index < codes.length(); index++) {
            PegType type = PEG_INSTRUCTIONS.findValue(codes.charAt(index));
            if (type != null) {
                return type;
            }
        }
        throw new IncorrectTagValue(ExecInst.FIELD, codes);
    }

    private static long parsePrice(Message message, int tag, Scale scale) throws FieldNotFound, IncorrectTagValue {
        return RequestParser.parseInteger(message, tag, scale.priceDecimals());
    }
}
