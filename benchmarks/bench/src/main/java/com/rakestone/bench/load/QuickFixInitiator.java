package com.rakestone.bench.load;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;

/** A session of QuickFIX/J, whose threads deliver the reports. Without a logon, it stores a request for the resend. */
record QuickFixInitiator(SessionID sessionId) implements FixInitiator {
    @Override
    public void sendRequest(TraceRow request, boolean isRetry) {
        Message message = createMessage(request);
        if (isRetry) {
            message.getHeader().setBoolean(97, true);
        }
        Session.lookupSession(sessionId).send(message);
    }

    static Message createMessage(TraceRow row) {
        Message message = new Message();
        message.getHeader().setChar(35, FixCodes.getType(row));
        message.setString(11, Long.toString(row.clientOrderId));
        message.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC));
        if (row.action == Action.CANCEL_ALL) {
            message.setChar(530, '7');
        } else if (row.action != Action.NEW) {
            message.setString(41, Long.toString(row.origClientOrderId));
        }
        if (row.action == Action.NEW || row.action == Action.REPLACE) {
            message.setString(1, row.account);
            message.setString(100, row.venue);
            message.setString(55, row.symbol);
            message.setChar(54, FixCodes.getSide(row));
            message.setString(38, row.scale.formatQuantity(row.quantity));
            message.setChar(40, '2');
            message.setString(44, row.scale.formatPrice(row.price));
            message.setChar(59, FixCodes.getTimeInForce(row));
        }
        return message;
    }
}
