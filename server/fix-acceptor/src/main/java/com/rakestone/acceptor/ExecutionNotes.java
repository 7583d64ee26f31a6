package com.rakestone.acceptor;

import com.rakestone.protocol.Event;

/** Describes the order of an execution that has no row. */
final class ExecutionNotes {
    private static final char UNDISCLOSED_SIDE = '7';

    private ExecutionNotes() {}

    /** Overwrites and returns {@code target}. */
    static Note describeOrder(Event execution, Note target) {
        Event.ExecutedOrder order = execution.executedOrder;
        target.reset(Fix.NEW_ORDER).scaleCode = execution.scaleCode;
        target.side = UNDISCLOSED_SIDE;
        if (order != null) {
            target.account.append(order.account().replace(Note.SEPARATOR, '?'));
            target.symbol.append(order.symbol().replace(Note.SEPARATOR, '?'));
            target.side = switch (order.side()) {
                case BUY -> '1';
                case SELL -> '2';
                case SELL_SHORT -> '5';
                default -> UNDISCLOSED_SIDE;
            };
        }
        return target;
    }
}
