package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixClientSettings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated Logon.
 *
 * @param problem why its fields are invalid
 */
record LogonRequest(
        long number,
        long heartbeatSeconds,
        boolean isReset,
        long sendingTimeNs,
        @Nullable String problem) {
    private static final int MAX_HEARTBEAT_SECONDS = 3600;

    /** Failed attempts raise a client's number. A higher one shows that it has kept the numbers of an earlier day. */
    private static final int MAX_FIRST_NUMBER = 100;

    static LogonRequest decode(InboundMessage message, FixClientSettings settings, long wallClockNs) {
        try {
            message.checkTags(new TagChecker(settings));
            long heartbeatSeconds = message.getCount(FIX42Tags.HeartBtInt);
            if (heartbeatSeconds < 1 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
                throw message.createRejection(
                        Fix.VALUE_INCORRECT, FIX42Tags.HeartBtInt, "from 1 to " + MAX_HEARTBEAT_SECONDS);
            } else if (message.getCount(FIX42Tags.EncryptMethod) != 0) {
                throw message.createRejection(Fix.VALUE_INCORRECT, FIX42Tags.EncryptMethod, "0");
            }
            return new LogonRequest(
                    message.getCount(FIX42Tags.MsgSeqNum),
                    heartbeatSeconds,
                    message.hasFlag(FIX42Tags.ResetSeqNumFlag),
                    SessionRules.getSendingTime(message, wallClockNs),
                    null);
        } catch (MessageRejection rejection) {
            return new LogonRequest(0, 1, false, wallClockNs, rejection.getMessage());
        }
    }

    long getHeartbeatIntervalNs() {
        return TimeUnit.SECONDS.toNanos(heartbeatSeconds);
    }

    /** Returns the text of the Logout, or null if the Logon is accepted. */
    @Nullable
    String findRefusal(SessionState state, boolean allowsReset, long journalGeneration) {
        boolean isRestored = state.getLogonNumber() != 0 && state.getLogonGeneration() != journalGeneration;
        if (problem != null) {
            return problem;
        } else if (isReset) {
            if (number != 1) {
                return "a Logon with ResetSeqNumFlag must have MsgSeqNum 1, not " + number;
            }
            return allowsReset || isRestored || !state.hasTraded()
                    ? null
                    : "ResetSeqNumFlag after the day's first order could lose reports, and needs allow_sequence_reset";
        } else if (isRestored) {
            return "the group was restored from a backup; reconcile the orders, and log on with ResetSeqNumFlag";
        } else if (state.getLogonNumber() == 0 && number > MAX_FIRST_NUMBER) {
            return "a new trading day has opened, so both sequence numbers restart at 1; received MsgSeqNum " + number;
        }
        return number < state.getNextInboundNumber()
                ? SessionRules.describeLowNumber(state.getNextInboundNumber(), number)
                : null;
    }
}
