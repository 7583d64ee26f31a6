package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderInstructions.Field;
import com.rakestone.protocol.Scale;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecInst;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Symbol;

/** Decodes requests on any thread. QuickFIX/J answers each exception with a Reject or a BusinessMessageReject. */
final class RequestParser {
    private final Map<Field, Integer> instructionTags;
    private final Set<Integer> extraTags;

    private final ListedScales scales;

    RequestParser(FixVenueSettings settings, ListedScales scales) {
        this.scales = scales;
        extraTags = Set.copyOf(settings.extraTags());
        instructionTags = Map.of(
                Field.TRADER_TAG, settings.traderTag(),
                Field.ALGORITHM_TAG, settings.algorithmTag(),
                Field.USER_TAG, settings.userTag());
    }

    FixRequest parseRequest(Message message) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        LedgerRowType type = switch (message.getHeader().getString(MsgType.FIELD)) {
            case MsgType.ORDER_SINGLE -> LedgerRowType.NEW;
            case MsgType.ORDER_CANCEL_REQUEST -> LedgerRowType.CANCEL;
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> LedgerRowType.REPLACE;
            default -> throw new UnsupportedMessageType();
        };
        boolean isNew = type == LedgerRowType.NEW;
        boolean isCancel = type == LedgerRowType.CANCEL;
        FixRequest request = new FixRequest();
        request.type = type;
        request.sequenceNumber = message.getHeader().getInt(MsgSeqNum.FIELD);
        parseOrderId(message, ClOrdID.FIELD, request.id, request.clOrdId);
        String symbol = message.getString(Symbol.FIELD);
        if (isNew) {
            Names.putName(request.account, 0, requireName(Account.FIELD, message.getString(Account.FIELD)));
        } else {
            parseOrderId(message, OrigClOrdID.FIELD, request.origId, request.origClOrdId);
        }
        Names.putName(request.symbol, 0, requireName(Symbol.FIELD, symbol));
        request.side = FixCodes.SIDES.readValue(message);
        if (message.isSetField(FixCodes.TIMES_IN_FORCE.tag())) {
            request.timeInForce = FixCodes.TIMES_IN_FORCE.readValue(message);
        }
        if (!isCancel) {
            Scale scale = scales.getScale(symbol);
            request.quantity = parseInteger(message, OrderQty.FIELD, scale.quantityDecimals());
            OrderTypeParser.parseType(message, request, scale);
        }
        if (isNew) {
            request.instructions = addInstructions(message, request.instructions);
        }
        return request;
    }

    private OrderInstructions addInstructions(Message message, OrderInstructions typeFields)
            throws FieldNotFound, IncorrectTagValue {
        OrderInstructions instructions = typeFields;
        if (message.getOptionalString(ExecInst.FIELD).orElse("").indexOf(ExecInst.PARTICIPATE_DONT_INITIATE) >= 0) {
            instructions = instructions.withFlag(Field.POST_ONLY, true);
        }
        for (Map.Entry<Field, Integer> entry : instructionTags.entrySet()) {
            if (message.isSetField(entry.getValue())) {
                String text = message.getString(entry.getValue());
                if (!entry.getKey().isValidText(text)) {
                    throw new IncorrectTagValue(entry.getValue(), text);
                }
                instructions = instructions.withText(entry.getKey(), text);
            }
        }
        if (extraTags.isEmpty()) {
            return instructions;
        }
        ExtraFields fields = new ExtraFields();
        collectExtraFields(message, fields);
        return instructions.withExtraFields(fields);
    }

    /** QuickFIX/J orders a body's fields by their tags, and an entry's fields by its dictionary. */
    private void collectExtraFields(FieldMap source, ExtraFields target) throws IncorrectTagValue {
        for (quickfix.Field<?> field : (Iterable<quickfix.Field<?>>) source::iterator) {
            if (!extraTags.contains(field.getTag())) {
                continue;
            }
            try {
                target.addField(field.getTag(), field.getObject().toString());
            } catch (IllegalArgumentException invalid) {
                throw new IncorrectTagValue(field.getTag(), field.getObject().toString());
            }
            for (Group entry : source.hasGroup(field.getTag()) ? source.getGroups(field.getTag()) : List.<Group>of()) {
                collectExtraFields(entry, target);
            }
        }
    }

    static void parseOrderId(Message message, int tag, FixOrderId id) throws FieldNotFound, IncorrectTagValue {
        if (!id.tryParse(message.getString(tag))) {
            throw new IncorrectTagValue(tag, message.getString(tag));
        }
    }

    private static void parseOrderId(Message message, int tag, FixOrderId id, byte[] text)
            throws FieldNotFound, IncorrectTagValue {
        parseOrderId(message, tag, id);
        System.arraycopy(message.getString(tag).getBytes(US_ASCII), 0, text, 0, text.length);
    }

    static long parseInteger(Message message, int tag, int decimalPlaces) throws FieldNotFound, IncorrectTagValue {
        try {
            return message.getDecimal(tag).scaleByPowerOfTen(decimalPlaces).longValueExact();
        } catch (ArithmeticException inexact) {
            throw new IncorrectTagValue(tag, message.getString(tag));
        }
    }

    static String requireName(int tag, String name) throws IncorrectTagValue {
        if (!Names.isValid(name)) {
            throw new IncorrectTagValue(tag, name);
        }
        return name;
    }
}
