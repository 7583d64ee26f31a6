package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.client.NewOrder;
import com.rakestone.fix.Decimals;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.TextView;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.function.Function;

/** Reads the terms of a request into its note. A term that the gateway cannot honor gives the note a reason. */
final class OrderDecoder {
    private static final String FIX_SIDES = "123456789ABCDEFG";
    private static final String ORDER_TYPES = "12345BP";
    private static final String TIMES_IN_FORCE = "02347";
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final InboundMessage message;
    private final Note note;
    private final SessionOptions options;
    private final Function<String, Scale> scales;
    private final NameCache names = new NameCache();
    private final NewOrder order = new NewOrder();

    OrderDecoder(InboundMessage message, Note note, SessionOptions options, Function<String, Scale> scales) {
        this.message = message;
        this.note = note;
        this.options = options;
        this.scales = scales;
    }

    static OrderType getOrderType(char code) {
        return switch (code) {
            case '1', '5' -> OrderType.MARKET;
            case '3' -> OrderType.STOP;
            case '4' -> OrderType.STOP_LIMIT;
            default -> OrderType.LIMIT;
        };
    }

    /** The result is valid unless the note has a reason. */
    NewOrder getOrder() {
        return order;
    }

    void decodeSymbolAndSide() throws MessageRejection {
        note.side = message.getCode(FIX42Tags.Side);
        if (FIX_SIDES.indexOf(note.side) < 0) {
            throw message.createRejection(Fix.VALUE_INCORRECT, FIX42Tags.Side, "one of " + FIX_SIDES);
        }
        copyName(FIX42Tags.Symbol, note.symbol);
    }

    void decodeNewOrder() throws MessageRejection {
        decodeSymbolAndSide();
        if (message.hasTag(FIX42Tags.Account) || options.defaultAccount().isEmpty()) {
            copyName(FIX42Tags.Account, note.account);
        } else {
            note.account.append(options.defaultAccount());
        }
        String venue = message.hasTag(FIX42Tags.ExDestination)
                        || options.defaultVenue().isEmpty()
                ? names.getName(message.getText(FIX42Tags.ExDestination))
                : options.defaultVenue();
        Integer venueId = options.route().venueIds().get(venue);
        if (venueId == null) {
            refuseTag(FIX42Tags.ExDestination, "the name of one of the strategy's venues in this group");
        }
        String symbol = names.getName(note.symbol);
        Scale scale = scales.apply(symbol);
        order.setVenue(venue).setAccount(names.getName(note.account)).setSymbol(symbol);
        switch (note.side) {
            case '1' -> order.setSide(Side.BUY);
            case '2' -> order.setSide(Side.SELL);
            case '5' -> order.setSide(Side.SELL_SHORT);
            default -> refuseTag(FIX42Tags.Side, "1, 2 or 5");
        }
        note.termsHash = venueId == null ? 0 : venueId;
        try {
            decodeTerms(scale);
            order.requireEncodable();
        } catch (IllegalArgumentException conflict) {
            refuseRequest(Reason.INVALID_ORDER, String.valueOf(conflict.getMessage()));
        }
    }

    /** A replace restates its order, of which only the quantity and the limit price can change. */
    void decodeReplace(Note original) throws MessageRejection {
        decodeSymbolAndSide();
        try {
            decodeTerms(Scale.ofCode(original.scaleCode));
        } catch (IllegalArgumentException conflict) {
            refuseRequest(Reason.INVALID_ORDER, String.valueOf(conflict.getMessage()));
        }
        boolean hasInstructions = message.hasTag(FIX42Tags.ExecInst)
                || message.hasTag(FIX42Tags.MaxFloor)
                || message.hasTag(FIX42Tags.PegDifference);
        if (note.side != original.side
                || note.symbol.compareTo(original.symbol) != 0
                || note.orderType != original.orderType
                || note.stopPrice != original.stopPrice
                || (message.hasTag(FIX42Tags.TimeInForce) && note.timeInForce != original.timeInForce)
                || (hasInstructions && note.termsHash >>> Short.SIZE != original.termsHash >>> Short.SIZE)
                || (message.hasTag(FIX42Tags.Account)
                        && CharSequence.compare(message.findText(FIX42Tags.Account), original.account) != 0)) {
            refuseRequest(Reason.INVALID_ORDER, "a replace can change only OrderQty and Price");
        }
    }

    /** The first reason stays. */
    void refuseRequest(Reason reason, String problem) {
        if (note.reasonCode == 0) {
            note.reasonCode = reason.value();
            note.text.append(problem);
        }
    }

    /** Sets the bits of the note's termsHash above those of the venue ID. */
    private void decodeTerms(Scale scale) throws MessageRejection {
        for (int tag : InboundMessage.UNSUPPORTED_TAGS) {
            if (message.hasTag(tag)) {
                refuseRequest(Reason.INVALID_ORDER, "tag " + tag + " is not supported");
            }
        }
        note.scaleCode = scale.getCode();
        note.quantity = decodeAmount(FIX42Tags.OrderQty, scale.quantityDecimals());
        note.orderType = decodeCode(FIX42Tags.OrdType, ORDER_TYPES);
        note.timeInForce =
                message.hasTag(FIX42Tags.TimeInForce) ? decodeCode(FIX42Tags.TimeInForce, TIMES_IN_FORCE) : '0';
        if (note.orderType == 0) {
            return;
        }
        OrderType type = getOrderType(note.orderType);
        if (type.hasLimitPrice()) {
            requireConditionalTag(FIX42Tags.Price);
        }
        note.price = type.hasLimitPrice() ? decodeAmount(FIX42Tags.Price, scale.priceDecimals()) : 0;
        order.setInstructions(OrderInstructions.NONE)
                .setScale(scale)
                .setOrderType(type)
                .setQuantity(note.quantity)
                .setPrice(note.price)
                .setTimeInForce(getTimeInForce());
        if (type.hasStopPrice()) {
            requireConditionalTag(FIX42Tags.StopPx);
            note.stopPrice = decodeAmount(FIX42Tags.StopPx, scale.priceDecimals());
            order.setStopPrice(note.stopPrice);
        }
        long hash = decodeInstructions();
        if (message.hasTag(FIX42Tags.MaxFloor)) {
            long displayQuantity = decodeAmount(FIX42Tags.MaxFloor, scale.quantityDecimals());
            if (displayQuantity == 0) {
                refuseTag(FIX42Tags.MaxFloor, "positive");
            }
            order.setDisplayQuantity(displayQuantity);
            hash = (hash + displayQuantity) * HASH_MULTIPLIER;
        }
        if (message.hasTag(FIX42Tags.PegDifference)) {
            long pegOffset = decodeAmount(FIX42Tags.PegDifference, scale.priceDecimals());
            order.setPegOffset(pegOffset);
            hash = (hash + pegOffset) * HASH_MULTIPLIER;
        }
        note.termsHash |= hash >>> Short.SIZE << Short.SIZE;
    }

    private void requireConditionalTag(int tag) throws MessageRejection {
        if (!message.hasTag(tag)) {
            throw new MessageRejection(
                    Fix.BUSINESS_REJECT,
                    Fix.CONDITIONAL_TAG_MISSING,
                    tag,
                    "tag " + tag + " is missing, which OrdType " + note.orderType + " requires");
        }
    }

    private TimeInForce getTimeInForce() {
        if (note.orderType == '5' || note.orderType == 'B') {
            return TimeInForce.AT_THE_CLOSE;
        }
        return switch (note.timeInForce) {
            case '2' -> TimeInForce.AT_THE_OPEN;
            case '3' -> TimeInForce.IOC;
            case '4' -> TimeInForce.FOK;
            case '7' -> TimeInForce.AT_THE_CLOSE;
            default -> TimeInForce.DAY;
        };
    }

    /** Reads ExecInst, and returns a hash of it that is 0 without any. */
    private long decodeInstructions() {
        TextView codes = message.findText(FIX42Tags.ExecInst);
        int pegCount = 0;
        long sum = 0;
        for (int index = 0; index < codes.length(); index++) {
            char code = codes.charAt(index);
            switch (code) {
                case ' ' -> {}
                case '6' -> order.setPostOnly(true);
                case 'R', 'P', 'M' -> {
                    pegCount++;
                    order.setPeg(code == 'R' ? PegType.PRIMARY : code == 'P' ? PegType.MARKET : PegType.MIDPOINT);
                }
                default -> refuseTag(FIX42Tags.ExecInst, "a list of 6, M, P and R");
            }
            sum += code == ' ' ? 0 : code;
        }
        if (pegCount > 1 || (note.orderType == 'P' && pegCount == 0)) {
            refuseTag(FIX42Tags.ExecInst, "one of M, P and R in a pegged order");
        }
        return sum * HASH_MULTIPLIER;
    }

    /** Returns 0 unless the value is one of {@code supportedCodes}. */
    private char decodeCode(int tag, String supportedCodes) throws MessageRejection {
        char code = message.getCode(tag);
        if (supportedCodes.indexOf(code) < 0) {
            refuseTag(tag, "one of " + supportedCodes);
            return 0;
        }
        return code;
    }

    private long decodeAmount(int tag, int decimalPlaces) throws MessageRejection {
        long amount = message.getDecimal(tag, decimalPlaces);
        if (amount == Decimals.INVALID) {
            refuseTag(tag, "in range, with at most " + decimalPlaces + " decimal places");
            return 0;
        }
        return amount;
    }

    private void copyName(int tag, StringBuilder target) throws MessageRejection {
        TextView name = message.getText(tag);
        if (!Names.isValid(name) || target.append(name).indexOf("" + Note.SEPARATOR) >= 0) {
            target.setLength(0);
            refuseTag(tag, "up to " + Names.LENGTH + " printable ASCII characters other than " + Note.SEPARATOR);
        }
    }

    private void refuseTag(int tag, String expected) {
        refuseRequest(Reason.INVALID_ORDER, "tag " + tag + " must be " + expected + ", not " + message.findText(tag));
    }
}
