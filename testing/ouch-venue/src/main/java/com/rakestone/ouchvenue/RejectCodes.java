package com.rakestone.ouchvenue;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import org.jspecify.annotations.Nullable;

/** The reasons of a Rejected message, and the checks of a request's terms that lead to them. */
final class RejectCodes {
    static final int NONE = 0;
    static final int DESTINATION_CLOSED = 0x02;
    static final int CANCEL_PENDING = 0x0B;
    static final int REPLACE_NOT_ALLOWED = 0x15;
    static final int PORT_MESSAGE_RATE = 0x29;

    static final long MAX_QUANTITY = 999_999;

    private static final int INVALID_DISPLAY = 0x03;
    private static final int FAT_FINGER = 0x06;
    private static final int HALTED = 0x07;
    private static final int INVALID_SIDE = 0x09;
    private static final int INVALID_MIN_QUANTITY = 0x0D;
    private static final int OTHER = 0x0F;
    private static final int PEGGING_NOT_ALLOWED = 0x11;
    private static final int CROSSED_MARKET = 0x12;
    private static final int INVALID_QUANTITY = 0x13;
    private static final int INVALID_CROSS_ORDER = 0x14;
    private static final int ROUTING_NOT_ALLOWED = 0x16;
    private static final int INVALID_SYMBOL = 0x17;
    private static final int INVALID_PRICE = 0x1D;
    private static final int ORDER_TYPE_RESTRICTED = 0x24;

    private static final long MAX_PRICE = 1_999_999_900;

    private RejectCodes() {}

    static int checkEnter(Request request, @Nullable SymbolDefinition symbol) {
        if (!isOneOf(request.side, "BSTE")) {
            return INVALID_SIDE;
        }
        if (!isOneOf(request.crossType, "NOC")) {
            return INVALID_CROSS_ORDER;
        }
        if (request.options.hasTag(Appendage.ROUTE)) {
            return ROUTING_NOT_ALLOWED;
        }
        return isOneOf(request.capacity, "APRO") ? checkTerms(request, symbol) : OTHER;
    }

    /** Checks the fields that Enter Order and Replace Order share. */
    static int checkTerms(Request request, @Nullable SymbolDefinition symbol) {
        if (symbol == null) {
            return INVALID_SYMBOL;
        }
        if (request.quantity == 0 || request.quantity > MAX_QUANTITY || request.quantity % symbol.lotSize() != 0) {
            return INVALID_QUANTITY;
        }
        if (request.price <= 0 || request.price > MAX_PRICE || request.price % symbol.tickSize() != 0) {
            return INVALID_PRICE;
        }
        if (!isOneOf(request.display, "YNA")) {
            return INVALID_DISPLAY;
        }
        if (!isOneOf(request.timeInForce, "035")) {
            return ORDER_TYPE_RESTRICTED;
        }
        return isOneOf(request.sweepEligibility, "YN") ? checkOptions(request) : OTHER;
    }

    /** Returns the code for the book's rejection of valid terms. */
    static int fromReason(Reason reason) {
        return switch (reason) {
            case VENUE_PRICE_BAND -> FAT_FINGER;
            case VENUE_POST_ONLY -> CROSSED_MARKET;
            default -> HALTED;
        };
    }

    static Reason toReason(int code) {
        return switch (code) {
            case NONE -> Reason.NONE;
            case PORT_MESSAGE_RATE -> Reason.VENUE_THROTTLE;
            default -> Reason.VENUE_REJECTED;
        };
    }

    static boolean isOneOf(byte value, String permittedValues) {
        return permittedValues.indexOf(value) >= 0;
    }

    private static int checkOptions(Request request) {
        Appendage options = request.options;
        if (options.hasInvalidOption()) {
            return OTHER;
        }
        if (options.getValue(Appendage.PRICE_TYPE, 'L') != 'L'
                || options.getValue(Appendage.DISCRETION_PRICE_TYPE, 'L') != 'L') {
            return PEGGING_NOT_ALLOWED;
        }
        // The book's only minimum is that of a fill-or-kill order.
        long minQuantity = options.getValue(Appendage.MIN_QUANTITY, 0);
        boolean isFillOrKill =
                request.type == Request.ENTER && request.timeInForce == Request.IOC && minQuantity == request.quantity;
        return minQuantity == 0 || isFillOrKill ? NONE : INVALID_MIN_QUANTITY;
    }
}
