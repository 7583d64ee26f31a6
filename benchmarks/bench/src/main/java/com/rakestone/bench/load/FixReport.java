package com.rakestone.bench.load;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Reason;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;

/**
 * An application message that a strategy has received.
 *
 * @param index its position among the session's reports
 * @param traceId the ID that its event has
 * @param quantity of an execution or a replace, like {@code price}
 */
record FixReport(
        int index,
        long receiveTimeNs,
        Kind kind,
        long traceId,
        Reason reason,
        @Nullable String quantity,
        @Nullable String price) {
    enum Kind {
        ACKED,
        REFUSED,
        ACCEPTED,
        FILLED,
        BUSTED,
        CANCELED,
        REPLACED,
        RETRY_ANSWER,
        CONFLICT
    }

    static FixReport decode(Message message, long receiveTimeNs, int index) throws FieldNotFound {
        String reasonName = message.isSetField(58) ? message.getString(58).split(":", 2)[0] : "";
        Kind kind = reasonName.equals("ID_CONFLICT") ? Kind.CONFLICT : decodeKind(message);
        boolean isExecution = kind == Kind.FILLED || kind == Kind.BUSTED;
        boolean hasAmounts = isExecution || kind == Kind.REPLACED;
        return new FixReport(
                index,
                receiveTimeNs,
                kind,
                Long.parseLong(message.getString(kind == Kind.CANCELED && message.isSetField(41) ? 41 : 11)),
                kind == Kind.REFUSED && !reasonName.isEmpty() ? Reason.valueOf(reasonName) : Reason.NONE,
                hasAmounts ? message.getString(isExecution ? 32 : 38) : null,
                hasAmounts ? message.getString(isExecution ? 31 : 44) : null);
    }

    /** Returns null for an event without a report. */
    static @Nullable Kind findKind(Event event) {
        return switch (event.type) {
            case ACKED -> Kind.ACKED;
            case DENIED, REJECTED, CANCEL_REJECTED, REPLACE_REJECTED -> Kind.REFUSED;
            case ACCEPTED -> Kind.ACCEPTED;
            case FILLED -> Kind.FILLED;
            case BUSTED -> Kind.BUSTED;
            case CANCELED -> Kind.CANCELED;
            case REPLACED -> Kind.REPLACED;
            default -> null;
        };
    }

    private static Kind decodeKind(Message message) throws FieldNotFound {
        if (message.getHeader().isSetField(97)) {
            return Kind.RETRY_ANSWER;
        } else if (!message.isSetField(150)) {
            return message.isSetField(531) && message.getChar(531) == '7' ? Kind.ACKED : Kind.REFUSED;
        }
        return switch (message.getChar(150)) {
            case 'A', '6', 'E' -> Kind.ACKED;
            case '0' -> Kind.ACCEPTED;
            case 'F' -> Kind.FILLED;
            case 'H' -> Kind.BUSTED;
            case '4', 'C' -> Kind.CANCELED;
            case '5' -> Kind.REPLACED;
            case 'I' -> Kind.RETRY_ANSWER;
            default -> Kind.REFUSED;
        };
    }
}
