package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.protocol.TextView;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.agrona.concurrent.EpochNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The specification's rules for the messages of one connection. Its inbound number runs ahead of the committed one, which each
 * note advances. The client resends what a lost connection has not committed.
 */
final class SessionRules {
    private static final long MAX_CLOCK_DIFFERENCE_NS = TimeUnit.MINUTES.toNanos(2);
    private static final long GAP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NANOSECONDS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    /** The message types of FIX 4.2 and 4.4, and the user-defined ones. */
    private static final Pattern VALID_TYPE = Pattern.compile("[0-9A-HJ-NP-TV-Za-z]|A[A-Z]|B[A-H]|U\\w{0,8}");

    private final InboundMessage message;
    private final RequestSubmitter submitter;
    private final SessionOptions options;
    private final EpochNanoClock wallClock;
    private final TextView clientCompId;
    private final TextView gatewayCompId;
    private final TransitDelay transit;
    private final TagChecker tagChecker;
    private final Note note = new Note();
    private long expectedNumber;

    /** A gap is open while this is not below {@link #expectedNumber}. */
    private long highestNumber;

    private long progressTimeNs;
    private long resendBeginNumber;
    private long resendEndNumber;
    private @Nullable String logoutText;

    SessionRules(
            InboundMessage message,
            RequestSubmitter submitter,
            SessionOptions options,
            EpochNanoClock wallClock,
            TransitDelay transit) {
        this.message = message;
        this.submitter = submitter;
        this.options = options;
        this.wallClock = wallClock;
        this.transit = transit;
        tagChecker = new TagChecker(options.settings());
        clientCompId = TextView.copyOf(options.settings().clientCompId());
        gatewayCompId = TextView.copyOf(options.settings().gatewayCompId());
    }

    static long getSendingTime(InboundMessage message, long wallClockNs) throws MessageRejection {
        long timeNs = message.getTimeNs(FIX42Tags.SendingTime);
        if (Math.abs(timeNs - wallClockNs) > MAX_CLOCK_DIFFERENCE_NS) {
            throw message.createRejection(
                    Fix.SENDING_TIME_PROBLEM, FIX42Tags.SendingTime, "within 2 minutes of the gateway's time");
        }
        return timeNs;
    }

    static String describeLowNumber(long expectedNumber, long number) {
        return "MsgSeqNum too low, expecting " + expectedNumber + " but received " + number;
    }

    /** Returns the ID of the reply's note. */
    long acceptLogon(LogonRequest logon, long committedNumber, long journalGeneration, long nowNs) {
        expectedNumber = logon.isReset() ? 1 : committedNumber;
        boolean isInSequence = logon.number() == expectedNumber;
        expectedNumber += isInSequence ? 1 : 0;
        note.reset(Fix.LOGON).flags = logon.isReset() ? Note.RESET : 0;
        note.quantity = logon.heartbeatSeconds();
        note.price = journalGeneration;
        long noteId = submitter.submitNote(note, expectedNumber);
        if (!isInSequence) {
            recordGap(logon.number(), nowNs);
        }
        return noteId;
    }

    void refuseLogon(String text, long committedNumber) {
        expectedNumber = committedNumber;
        logOut(text);
    }

    /** Handles the parsed message. */
    void onMessage(long nowNs) {
        long number = message.findNumber();
        if (number < 0) {
            logOut("MsgSeqNum is missing or invalid");
            return;
        }
        try {
            checkHeader(nowNs);
            if (message.getType() == Fix.SEQUENCE_RESET && !message.hasFlag(FIX42Tags.GapFillFlag)) {
                advanceNumber(nowNs);
            } else if (number < expectedNumber) {
                if (!message.hasFlag(FIX42Tags.PossDupFlag)) {
                    logOut(describeLowNumber(expectedNumber, number));
                }
            } else if (number > expectedNumber) {
                onEarlyMessage(number, nowNs);
            } else {
                expectedNumber++;
                progressTimeNs = nowNs;
                onExpectedMessage(number, nowNs);
            }
        } catch (MessageRejection rejection) {
            rejectMessage(number, rejection, nowNs);
        }
    }

    /** A message that overtook the end of the client's resend was discarded too, so a stalled gap is requested again. */
    void repeatStalledRequest(long nowNs) {
        if (highestNumber >= expectedNumber && nowNs - progressTimeNs > GAP_TIMEOUT_NS) {
            requestResend(nowNs);
        }
    }

    /** Passes on the last ResendRequest, if any. */
    void pollResendRequest(MessageSender sender) {
        if (resendBeginNumber != 0) {
            sender.requestResend(resendBeginNumber, resendEndNumber);
            resendBeginNumber = 0;
        }
    }

    /** Returns the note's ID. {@code text} is Text or TestReqID. */
    long submitSessionMessage(char type, CharSequence text) {
        note.reset(type).text.append(text);
        return submitter.submitNote(note, expectedNumber);
    }

    void submitNote(Note copy) {
        submitter.submitNote(copy, expectedNumber);
    }

    /** The connection takes no further message, and ends with a Logout. */
    void logOut(String text) {
        if (logoutText == null) {
            logoutText = text;
        }
    }

    @Nullable
    String getLogoutText() {
        return logoutText;
    }

    private void checkHeader(long nowNs) throws MessageRejection {
        if (!message.findText(FIX42Tags.SenderCompID).contentEquals(clientCompId)) {
            throw message.createRejection(Fix.COMP_ID_PROBLEM, FIX42Tags.SenderCompID, clientCompId.toString());
        } else if (!message.findText(FIX42Tags.TargetCompID).contentEquals(gatewayCompId)) {
            throw message.createRejection(Fix.COMP_ID_PROBLEM, FIX42Tags.TargetCompID, gatewayCompId.toString());
        }
        long sendingTimeNs = getSendingTime(message, wallClock.nanoTime());
        transit.recordMessage(sendingTimeNs, nowNs);
        if (message.hasFlag(FIX42Tags.PossDupFlag)
                && (message.getType() != Fix.SEQUENCE_RESET || message.hasTag(FIX42Tags.OrigSendingTime))
                && message.getTimeNs(FIX42Tags.OrigSendingTime) > sendingTimeNs) {
            throw message.createRejection(Fix.SENDING_TIME_PROBLEM, FIX42Tags.OrigSendingTime, "at most SendingTime");
        }
    }

    /** The ResendRequest has no end, so the client sends the discarded message again. */
    private void onEarlyMessage(long number, long nowNs) throws MessageRejection {
        if (message.getType() == Fix.LOGOUT) {
            logOut("");
            return;
        }
        if (message.getType() == Fix.RESEND_REQUEST) {
            onResendRequest();
        }
        recordGap(number, nowNs);
    }

    private void onExpectedMessage(long number, long nowNs) throws MessageRejection {
        char type = message.getType();
        if (isRequest(type) && !options.settings().dropCopy()) {
            message.checkTags(tagChecker);
            submitter.submitRequest(expectedNumber, computeCreationTime(nowNs));
            return;
        }
        switch (type) {
            case Fix.HEARTBEAT, Fix.REJECT -> message.checkTags(tagChecker);
            case Fix.TEST_REQUEST -> {
                message.checkTags(tagChecker);
                submitSessionMessage(Fix.HEARTBEAT, message.getText(FIX42Tags.TestReqID));
            }
            case Fix.RESEND_REQUEST -> onResendRequest();
            case Fix.SEQUENCE_RESET -> advanceNumber(nowNs);
            case Fix.LOGOUT -> logOut("");
            case Fix.LOGON -> logOut("the session is already logged on");
            case Fix.BUSINESS_REJECT -> {}
            default -> {
                if (!VALID_TYPE.matcher(message.findText(FIX42Tags.MsgType)).matches()) {
                    throw message.createRejection(Fix.INVALID_MSG_TYPE, FIX42Tags.MsgType, "a FIX message type");
                }
                prepareReject(Fix.BUSINESS_REJECT, number, "the message type is not supported");
                note.reasonCode = Fix.UNSUPPORTED_MESSAGE_TYPE;
                submitter.submitNote(note, expectedNumber);
            }
        }
    }

    private boolean isRequest(char type) {
        return switch (type) {
            case Fix.NEW_ORDER, Fix.CANCEL, Fix.REPLACE, Fix.STATUS_REQUEST -> true;
            case Fix.MASS_CANCEL -> !options.isFix42();
            default -> false;
        };
    }

    /** A time without a fraction may be up to a second early. */
    private long computeCreationTime(long nowNs) throws MessageRejection {
        int tag = message.hasFlag(FIX42Tags.PossDupFlag) ? FIX42Tags.OrigSendingTime : FIX42Tags.SendingTime;
        return transit.toLocalTime(
                message.getTimeNs(tag) + (message.hasFraction(tag) ? 0 : NANOSECONDS_PER_SECOND), nowNs);
    }

    private void onResendRequest() throws MessageRejection {
        message.checkTags(tagChecker);
        long beginNumber = message.getCount(FIX42Tags.BeginSeqNo);
        long endNumber = message.getCount(FIX42Tags.EndSeqNo);
        if (beginNumber == 0 || (endNumber != 0 && endNumber < beginNumber)) {
            throw message.createRejection(Fix.VALUE_INCORRECT, FIX42Tags.BeginSeqNo, "from 1 to EndSeqNo");
        }
        resendBeginNumber = beginNumber;
        resendEndNumber = endNumber;
    }

    private void advanceNumber(long nowNs) throws MessageRejection {
        message.checkTags(tagChecker);
        long newNumber = message.getCount(FIX42Tags.NewSeqNo);
        if (newNumber < expectedNumber) {
            throw message.createRejection(Fix.VALUE_INCORRECT, FIX42Tags.NewSeqNo, "at least " + expectedNumber);
        }
        expectedNumber = newNumber;
        progressTimeNs = nowNs;
    }

    private void recordGap(long number, long nowNs) {
        if (highestNumber < expectedNumber) {
            requestResend(nowNs);
        }
        highestNumber = Math.max(highestNumber, number);
    }

    private void requestResend(long nowNs) {
        progressTimeNs = nowNs;
        note.reset(Fix.RESEND_REQUEST).quantity = expectedNumber;
        submitter.submitNote(note, expectedNumber);
    }

    /** A rejected message consumes its number, unless it is a SequenceReset in reset mode. */
    private void rejectMessage(long number, MessageRejection rejection, long nowNs) {
        if (number == expectedNumber
                && (message.getType() != Fix.SEQUENCE_RESET || message.hasFlag(FIX42Tags.GapFillFlag))) {
            expectedNumber++;
            progressTimeNs = nowNs;
        }
        String problem = String.valueOf(rejection.getMessage());
        prepareReject(rejection.messageType, number, problem);
        note.price = rejection.tag;
        note.reasonCode = rejection.reasonCode;
        submitter.submitNote(note, expectedNumber);
        if (rejection.reasonCode == Fix.COMP_ID_PROBLEM || rejection.reasonCode == Fix.SENDING_TIME_PROBLEM) {
            logOut(problem);
        }
    }

    private void prepareReject(char type, long number, String problem) {
        note.reset(type).quantity = number;
        note.clientId.append(message.findText(FIX42Tags.MsgType));
        if (type == Fix.BUSINESS_REJECT) {
            note.originalId.append(message.findText(FIX42Tags.ClOrdID));
        }
        note.text.append(problem);
    }
}
