package com.rakestone.acceptor;

import com.rakestone.fix.GarbledMessageException;
import com.rakestone.fix.SocketBuffers;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One authenticated connection: its socket, its timers and its end. It sends only what the session's state has. */
final class ClientConnection implements AutoCloseable {
    /** Bounds how long one client delays the others in a duty cycle. */
    private static final int MAX_MESSAGES_PER_CYCLE = 256;

    /** They hold more than the reports of a cycle's requests, so that a backlog of input does not become one of output. */
    private static final int MAX_WRITES_PER_CYCLE = 8;

    /** A client that leaves this many messages unread is not read either, and so times out. */
    private static final int MAX_UNSENT_COUNT = 100_000;

    /** A close with unread input would reset the connection, and could destroy the Logout. */
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long LOGOUT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** The buffers and codecs that a session's connections use in turn. */
    record Resources(
            SocketBuffers buffers, InboundMessage message, MessageEncoder encoder, RequestSubmitter submitter) {}

    private final Socket socket;
    private final LogonRequest logon;
    private final SessionOptions options;
    private final AcceptorContext context;
    private final GroupLink link;
    private final SocketBuffers buffers;
    private final MessageEncoder encoder;
    private final RequestSubmitter submitter;
    private final MessageReader reader;
    private final TransitDelay transit;
    private final SessionRules rules;
    private final @Nullable DropCopySources dropCopy;
    private @Nullable MessageSender sender;
    private @Nullable String closeReason;
    private boolean isLogonDecided;
    private long logonNoteId;
    private long logoutNoteId;
    private long logoutNumber;
    private long receiveTimeNs;
    private long sendTimeNs;
    private boolean isTestRequestSent;
    private long testRequestTimeNs;
    private boolean isLoggingOut;
    private boolean hasSentLogout;
    private long closeTimeNs;

    ClientConnection(
            Socket socket,
            LogonRequest logon,
            SessionOptions options,
            AcceptorContext context,
            GroupLink link,
            Resources resources) {
        this.socket = socket;
        this.logon = logon;
        this.options = options;
        this.context = context;
        this.link = link;
        buffers = resources.buffers();
        encoder = resources.encoder();
        submitter = resources.submitter();
        receiveTimeNs = context.transport().clock().nanoTime();
        sendTimeNs = receiveTimeNs;
        reader = new MessageReader(resources.message(), options.settings().beginString());
        transit = new TransitDelay(logon.sendingTimeNs(), receiveTimeNs);
        rules = new SessionRules(resources.message(), submitter, options, context.wallClock(), transit);
        dropCopy = options.settings().dropCopy() ? new DropCopySources(options, context, link, rules) : null;
    }

    /** Returns null while it is open. */
    @Nullable
    String getCloseReason() {
        return closeReason;
    }

    boolean isLoggingOut() {
        return isLoggingOut;
    }

    /** Returns the number of messages. */
    int receive(long nowNs) {
        try {
            if (isLoggingOut) {
                continueLogout(nowNs);
                return 0;
            }
            if (!isLogonDecided && link.isReady()) {
                decideLogon(nowNs);
            }
            // A ResendRequest needs the sender, which starts once the Logon is committed.
            int messageCount = sender == null ? 0 : readMessages(sender, nowNs);
            if (dropCopy != null && sender != null && link.isReady() && rules.getLogoutText() == null) {
                messageCount += dropCopy.poll(nowNs);
            }
            if (rules.getLogoutText() != null) {
                beginLogout(nowNs);
            }
            return messageCount;
        } catch (IOException failure) {
            closeReason = String.valueOf(failure.getMessage());
            return 0;
        }
    }

    /** Returns the number of messages. */
    int send(long nowNs) {
        SessionState state = link.getState();
        boolean isLogoutCommitted = link.hasDayEnded() || (logoutNoteId != 0 && state.getLastNoteId() >= logoutNoteId);
        if (sender == null && logonNoteId != 0 && state.getLastNoteId() >= logonNoteId) {
            sender = new MessageSender(state, encoder, state.getLogonNumber());
        } else if (sender == null && logonNoteId == 0 && logoutNoteId != 0 && isLogoutCommitted) {
            sender = new MessageSender(state, encoder, state.getLogoutNumber());
        }
        if (link.hasDayEnded()) {
            beginLogout(nowNs);
        }
        if (sender == null || !buffers.flushTo(socket)) {
            return 0;
        }
        if (isLogoutCommitted && logoutNumber == 0) {
            logoutNumber = state.getLogoutNumber();
            sender.endAt(logoutNumber);
        }
        if (sender.getUnsentCount() > 0) {
            sendTimeNs = nowNs;
            int messageCount = 0;
            int writeCount = 0;
            do {
                messageCount +=
                        sender.encodeMessages(buffers, context.wallClock().nanoTime());
            } while (buffers.flushTo(socket) && sender.getUnsentCount() > 0 && ++writeCount < MAX_WRITES_PER_CYCLE);
            return messageCount;
        }
        if (sender.isFinished() && !hasSentLogout) {
            hasSentLogout = true;
            closeTimeNs = nowNs + LINGER_NS;
        }
        return 0;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(socket, dropCopy);
    }

    private void decideLogon(long nowNs) {
        isLogonDecided = true;
        SessionState state = link.getState();
        long generation = link.getJournalGeneration();
        String refusal = logon.findRefusal(state, options.settings().allowSequenceReset(), generation);
        if (refusal == null && link.isManual()) {
            // The refusal was expected from a stale state. The client's next Logon finds the current one.
            closeReason = "the session's state changed during the Logon";
        } else if (refusal == null) {
            logonNoteId = rules.acceptLogon(logon, state.getNextInboundNumber(), generation, nowNs);
        } else {
            rules.refuseLogon(refusal, state.getNextInboundNumber());
        }
    }

    private int readMessages(MessageSender activeSender, long nowNs) throws IOException {
        int messageCount = 0;
        boolean hasRead = false;
        try {
            while (messageCount < MAX_MESSAGES_PER_CYCLE && rules.getLogoutText() == null) {
                if (!submitter.pollCapacity()) {
                    // The client's silence cannot be measured while the group holds it back.
                    receiveTimeNs = nowNs;
                    isTestRequestSent = false;
                    return messageCount;
                } else if (activeSender.getUnsentCount() > MAX_UNSENT_COUNT && !buffers.flushTo(socket)) {
                    break;
                } else if (reader.tryReadMessage(buffers.getInput())) {
                    messageCount++;
                    rules.onMessage(nowNs);
                    rules.pollResendRequest(activeSender);
                } else if (hasRead) {
                    break;
                } else if (readSocket() <= 0) {
                    transit.onDrained();
                    break;
                } else {
                    hasRead = true;
                }
            }
        } catch (GarbledMessageException garbled) {
            rules.logOut(String.valueOf(garbled.getMessage()));
        }
        if (messageCount > 0) {
            receiveTimeNs = nowNs;
            isTestRequestSent = false;
        }
        if (ClientSession.isOverfull(link, options)) {
            rules.logOut("the session's messages have exceeded max_memory_mib");
        } else if (closeReason == null && rules.getLogoutText() == null && submitter.pollCapacity()) {
            fireTimers(nowNs);
        }
        return messageCount + (hasRead ? 1 : 0);
    }

    private int readSocket() throws IOException {
        int byteCount = socket.isReadable() ? buffers.readFrom(socket) : 0;
        if (byteCount < 0) {
            closeReason = isLoggingOut ? describeLogout() : "the client closed the connection";
        }
        return byteCount;
    }

    private void fireTimers(long nowNs) {
        long intervalNs = logon.getHeartbeatIntervalNs();
        long silenceNs = nowNs - receiveTimeNs;
        rules.repeatStalledRequest(nowNs);
        if (isTestRequestSent && nowNs - testRequestTimeNs > intervalNs + intervalNs / 5) {
            rules.logOut("the client has not answered a TestRequest");
        } else if (!isTestRequestSent && silenceNs > intervalNs + intervalNs / 5) {
            isTestRequestSent = true;
            testRequestTimeNs = nowNs;
            sendTimeNs = nowNs;
            rules.submitSessionMessage(Fix.TEST_REQUEST, "TEST");
        } else if (nowNs - sendTimeNs >= intervalNs) {
            sendTimeNs = nowNs;
            rules.submitSessionMessage(Fix.HEARTBEAT, "");
        }
    }

    private void beginLogout(long nowNs) {
        if (!isLoggingOut) {
            isLoggingOut = true;
            closeTimeNs = nowNs + LOGOUT_TIMEOUT_NS;
        }
    }

    /** The Logout follows the outcomes of the connection's requests. */
    private void continueLogout(long nowNs) throws IOException {
        String text = rules.getLogoutText();
        if (text != null
                && logoutNoteId == 0
                && link.isReady()
                && submitter.pollCapacity()
                && !submitter.hasUnansweredRequest()) {
            logoutNoteId = rules.submitSessionMessage(Fix.LOGOUT, text);
        }
        buffers.getInput().limit(0);
        readSocket();
        if (nowNs - closeTimeNs >= 0) {
            closeReason = describeLogout();
        }
    }

    private String describeLogout() {
        String text = rules.getLogoutText();
        return text == null ? "the trading day has ended" : text.isEmpty() ? "the client logged out" : text;
    }
}
