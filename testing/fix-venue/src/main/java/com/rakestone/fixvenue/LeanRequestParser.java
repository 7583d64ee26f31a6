package com.rakestone.fixvenue;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.TextView;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.stream.IntStream;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.UnsupportedMessageType;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecInst;
import quickfix.field.MaxFloor;
import quickfix.field.MsgSeqNum;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;

/** Decodes a valid request without optional instructions in place. {@link RequestParser} decodes or rejects any other. */
final class LeanRequestParser {
    /** With four decimal places, the value still fits in a long. */
    private static final int MAX_DECIMAL_LENGTH = 14;

    private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;

    private final FixRequest reusedRequest = new FixRequest();
    private final TextView idText = new TextView();
    private final RequestParser generalParser;
    private final int[] instructionTags;

    private final ListedScales scales;

    LeanRequestParser(FixVenueSettings settings, ListedScales scales) {
        this.scales = scales;
        generalParser = new RequestParser(settings, scales);
        instructionTags = IntStream.concat(
                        IntStream.of(
                                ExecInst.FIELD,
                                MaxFloor.FIELD,
                                settings.traderTag(),
                                settings.algorithmTag(),
                                settings.userTag()),
                        settings.extraTags().stream().mapToInt(Integer::intValue))
                .toArray();
    }

    /** The result is valid until the next call. */
    FixRequest parseRequest(InboundMessage message) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        return tryParse(message, reusedRequest)
                ? reusedRequest
                : generalParser.parseRequest(message.getParsedMessage());
    }

    /** Returns false, and leaves {@code request} undefined, if {@link RequestParser} must take the message. */
    boolean tryParse(InboundMessage message, FixRequest request) {
        LedgerRowType type = switch (message.getType()) {
            case MessageTypes.NEW_ORDER -> LedgerRowType.NEW;
            case MessageTypes.CANCEL_REQUEST -> LedgerRowType.CANCEL;
            case MessageTypes.REPLACE_REQUEST -> LedgerRowType.REPLACE;
            default -> null;
        };
        Side side = FixCodes.SIDES.findValue(message.getChar(FixCodes.SIDES.tag()));
        TimeInForce timeInForce = message.hasField(FixCodes.TIMES_IN_FORCE.tag())
                ? FixCodes.TIMES_IN_FORCE.findValue(message.getChar(FixCodes.TIMES_IN_FORCE.tag()))
                : TimeInForce.DAY;
        if (!message.isPlain() || type == null || side == null || timeInForce == null) {
            return false;
        }
        boolean isCancel = type == LedgerRowType.CANCEL;
        request.type = type;
        request.side = side;
        request.timeInForce = timeInForce;
        request.sequenceNumber = message.getInteger(MsgSeqNum.FIELD);
        request.quantity = isCancel ? 0 : parseDecimal(message, OrderQty.FIELD, 0);
        request.price = isCancel ? 0 : parseDecimal(message, Price.FIELD, Prices.DECIMAL_PLACES);
        return (request.quantity | request.price) >= 0
                && (isCancel || message.getChar(OrdType.FIELD) == OrdType.LIMIT)
                && tryParseId(message, ClOrdID.FIELD, request.id, request.clOrdId)
                && tryCopyName(message, Symbol.FIELD, request.symbol)
                && scales.getScale(request.symbol).isDefault()
                && (type == LedgerRowType.NEW
                        ? tryCopyName(message, Account.FIELD, request.account) && !hasInstructions(message)
                        : tryParseId(message, OrigClOrdID.FIELD, request.origId, request.origClOrdId));
    }

    private boolean hasInstructions(InboundMessage message) {
        for (int tag : instructionTags) {
            if (message.hasField(tag)) {
                return true;
            }
        }
        return false;
    }

    private boolean tryParseId(InboundMessage message, int tag, FixOrderId id, byte[] text) {
        if (message.getLength(tag) != FixOrderId.LENGTH) {
            return false;
        }
        System.arraycopy(message.getValueBytes(), message.getOffset(tag), text, 0, FixOrderId.LENGTH);
        idText.wrap(message.getValueBytes(), message.getOffset(tag), FixOrderId.LENGTH);
        return id.tryParse(idText);
    }

    private static boolean tryCopyName(InboundMessage message, int tag, byte[] name) {
        int length = message.getLength(tag);
        if (length == 0 || length > Names.LENGTH) {
            return false;
        }
        byte[] bytes = message.getValueBytes();
        int offset = message.getOffset(tag);
        long invalidBits = 0;
        for (int index = 0; index < Names.LENGTH; index += Long.BYTES) {
            int byteCount = Math.max(0, length - index);
            long mask = byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * byteCount)) - 1;
            long word = LittleEndian.getLong(bytes, offset + Math.min(index, length)) & mask;
            LittleEndian.putLong(name, index, word);
            // Sets the high bit of a byte above '~', and of one below ' '.
            invalidBits |= (word | (word + ONE_IN_EACH_BYTE) | (word - ' ' * ONE_IN_EACH_BYTE)) & mask;
        }
        return (invalidBits & (ONE_IN_EACH_BYTE << 7)) == 0;
    }

    /** Scales a validated decimal. Returns -1 if it is absent, negative, too long, or has more than {@code decimalPlaces}. */
    private static long parseDecimal(InboundMessage message, int tag, int decimalPlaces) {
        int length = message.getLength(tag);
        byte[] bytes = message.getValueBytes();
        int offset = message.getOffset(tag);
        int fractionLength = 0;
        long value = 0;
        for (int index = 0; index < length; index++) {
            if (bytes[offset + index] == '.') {
                fractionLength = length - index - 1;
            } else if (bytes[offset + index] == '-') {
                return -1;
            } else {
                value = value * 10 + bytes[offset + index] - '0';
            }
        }
        for (int placeCount = fractionLength; placeCount < decimalPlaces; placeCount++) {
            value *= 10;
        }
        return length == 0 || length > MAX_DECIMAL_LENGTH || fractionLength > decimalPlaces ? -1 : value;
    }
}
