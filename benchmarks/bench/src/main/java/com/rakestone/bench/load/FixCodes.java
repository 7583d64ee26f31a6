package com.rakestone.bench.load;

import com.rakestone.checker.history.TraceRow;

/** The FIX codes of a request's terms. */
final class FixCodes {
    private FixCodes() {}

    static char getType(TraceRow request) {
        return switch (request.action) {
            case NEW -> 'D';
            case CANCEL -> 'F';
            case REPLACE -> 'G';
            case CANCEL_ALL -> 'q';
        };
    }

    static char getSide(TraceRow request) {
        return switch (request.side) {
            case BUY -> '1';
            case SELL_SHORT -> '5';
            default -> '2';
        };
    }

    static char getTimeInForce(TraceRow request) {
        return switch (request.timeInForce) {
            case AT_THE_OPEN -> '2';
            case IOC -> '3';
            case FOK -> '4';
            case AT_THE_CLOSE -> '7';
            default -> '0';
        };
    }
}
