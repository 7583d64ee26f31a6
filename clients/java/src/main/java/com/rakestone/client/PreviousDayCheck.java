package com.rakestone.client;

import com.rakestone.protocol.sbe.PreviousDayCheckEncoder;
import com.rakestone.transport.Connection;

/** Asks each logon in one group to refuse a retry of the previous day's order, once the program has chosen an order's ID. */
final class PreviousDayCheck {
    private static final int MIN_PROTOCOL_VERSION = 5;

    private final boolean isEnabled;
    private boolean isNeeded;
    private boolean isSent;

    /** A resume point with a day binds the client to that day, so its IDs cannot be of another. */
    PreviousDayCheck(ClientOptions options) {
        isEnabled = options.checksPreviousDay()
                && options.resumePoints().values().stream().allMatch(point -> point.tradingDay() == 0);
    }

    void onChosenId() {
        isNeeded = isEnabled;
    }

    void onLogonAccepted() {
        isSent = false;
    }

    /** Returns false if the requests must wait, because the message that precedes them does not fit. */
    boolean offerMessage(Connection connection) {
        if (isNeeded && !isSent) {
            isSent = connection.getProtocolVersion() < MIN_PROTOCOL_VERSION
                    || connection.claim(PreviousDayCheckEncoder.TEMPLATE_ID, 0) != Connection.BACK_PRESSURED;
        }
        return isSent || !isNeeded;
    }
}
