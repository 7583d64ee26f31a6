package com.rakestone.acceptor;

import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.TerminationReason;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.SocketBuffers;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One configured FIX session on this replica: its link to the group, and at most one connection. */
final class ClientSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

    /** It outlasts a takeover. After it, another replica may serve the client better. */
    private static final long UNAVAILABLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RESTART_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    /** Fewer events leave none in the client's buffer, so an observer's thread may block. */
    private static final int BACKLOG_EVENT_COUNT = 256;

    private final SessionOptions options;
    private final AcceptorContext context;
    private final IdHasher hasher;
    private final Runnable wakeup;
    private final GroupLink link;
    private ClientConnection.@Nullable Resources resources;
    private @Nullable ClientConnection connection;
    private boolean isAvailable;
    private long readyTimeNs;

    /** When a link without a connection starts to observe at the latest. */
    private long observeTimeNs;

    private @Nullable TerminationReason loggedReason;

    ClientSession(SessionOptions options, AcceptorContext context, IdHasher hasher, Runnable wakeup) {
        this.wakeup = wakeup;
        this.options = options;
        this.context = context;
        this.hasher = hasher;
        link = new GroupLink(options, context, hasher);
        observeTimeNs = context.transport().clock().nanoTime();
    }

    static boolean isOverfull(GroupLink link, SessionOptions options) {
        return link.getUsedBytes() > options.getMaxTotalBytes();
    }

    SessionOptions getOptions() {
        return options;
    }

    /** Returns whether its state was current a moment ago. */
    boolean isAvailable() {
        return isAvailable;
    }

    boolean hearsEveryReplica() {
        return link.isReady() && link.getClient().hearsEveryReplica(link.getGroupId());
    }

    /** Returns why no connection can be accepted now, or null. */
    @Nullable
    String findRefusal() {
        if (!isAvailable || link.getTermination() != null) {
            return "this replica lacks the session's current state";
        } else if (isOverfull(link, options)) {
            return "the session's messages have exceeded max_memory_mib";
        } else if (!options.settings().dropCopy() && isRestoreUnconfirmed()) {
            return "the group was restored from a backup, and awaits confirm-restore";
        }
        return connection == null || connection.isLoggingOut() ? null : "the session has another connection";
    }

    void acceptConnection(SessionAgent.Arrival arrival) {
        LogonRequest logon = arrival.logon();
        closeConnection("the client has connected again");
        if (resources == null) {
            InboundMessage message = new InboundMessage();
            resources = new ClientConnection.Resources(
                    new SocketBuffers(context.transport().network(), MessageEncoder.MAX_MESSAGE_LENGTH, null),
                    message,
                    new MessageEncoder(options.settings()),
                    new RequestSubmitter(message, options, link, context, hasher));
        }
        resources.submitter().clear();
        resources.buffers().clear();
        resources.buffers().getInput().clear().put(arrival.input()).flip();
        String expectedRefusal = logon.findRefusal(
                link.getState(), options.settings().allowSequenceReset(), link.getJournalGeneration());
        link.startTrading(arrival.credential(), expectedRefusal != null);
        connection = new ClientConnection(arrival.socket(), logon, options, context, link, resources);
        LOG.info("FIX client {} has connected from {} with MsgSeqNum {}", getName(), arrival.host(), logon.number());
    }

    /** Reads the client's messages, and sends their notes and requests. */
    int pollRequests(long nowNs) {
        try {
            int messageCount = connection == null ? 0 : connection.receive(nowNs);
            if (messageCount > 0) {
                link.poll(nowNs);
            }
            return messageCount;
        } catch (RuntimeException | OutOfMemoryError failure) {
            restartSession(failure, nowNs);
            return 0;
        }
    }

    /** Applies the strategy's events, and writes their messages. */
    int pollEvents(long nowNs) {
        try {
            return pollLink(nowNs);
        } catch (RuntimeException | OutOfMemoryError failure) {
            restartSession(failure, nowNs);
            return 0;
        }
    }

    @Override
    public void close() {
        closeConnection("the gateway stops");
        link.close();
    }

    /**
     * Until the confirmation, a note or request could take the native ID of a lost order. A replica with an earlier generation
     * than the primary's has not applied the restore yet.
     */
    private boolean isRestoreUnconfirmed() {
        ReferenceSnapshot referenceData = context.referenceData().get();
        return referenceData.isRestoreUnconfirmed() || referenceData.journalGeneration() < link.getJournalGeneration();
    }

    /** An exception costs only this session its state, so that it cannot stop every replica at the same event. */
    private void restartSession(Throwable failure, long nowNs) {
        context.errorHandler().onError(failure);
        closeConnection("an internal error");
        link.discardState();
        isAvailable = false;
        observeTimeNs = nowNs + RESTART_DELAY_NS;
    }

    private int pollLink(long nowNs) {
        int eventCount = link.poll(nowNs);
        if (link.isReady()) {
            readyTimeNs = nowNs;
        }
        isAvailable = link.isReady() || (isAvailable && nowNs - readyTimeNs < UNAVAILABLE_TIMEOUT_NS);
        if (connection == null) {
            maintainLink(nowNs);
            if (eventCount >= BACKLOG_EVENT_COUNT) {
                // As work, it would make the thread spin on every replica.
                wakeup.run();
            }
            return 0;
        }
        int messageCount = connection.send(nowNs);
        ClientTerminatedException termination = link.getTermination();
        if (connection.getCloseReason() != null) {
            closeConnection(connection.getCloseReason());
        } else if (termination != null && !link.hasDayEnded()) {
            closeConnection(String.valueOf(termination.getMessage()));
        } else if (termination == null && !isAvailable) {
            closeConnection("this replica reaches no primary");
        }
        observeTimeNs = nowNs + DRAIN_TIMEOUT_NS;
        return messageCount + eventCount;
    }

    private void maintainLink(long nowNs) {
        ClientTerminatedException termination = link.getTermination();
        if (termination != null) {
            onTermination(termination, nowNs);
        }
        boolean isDue = nowNs - observeTimeNs >= 0;
        if (link.isTrading() ? isDue || link.getClient().getPendingRequestCount() == 0 : isDue && !link.isStarted()) {
            link.startObserving();
        }
    }

    private void onTermination(ClientTerminatedException termination, long nowNs) {
        TerminationReason reason = termination.getReason();
        boolean isExpected = link.isTrading() || link.hasDayEnded();
        if (!isExpected && reason != loggedReason) {
            LOG.warn("This replica cannot follow the events of FIX client {}: {}", getName(), termination.getMessage());
        }
        loggedReason = reason;
        if (link.hasDayEnded() || reason == TerminationReason.INVALID_SEQUENCE) {
            link.discardState();
        }
        link.close();
        observeTimeNs = isExpected ? nowNs : nowNs + RESTART_DELAY_NS;
    }

    private void closeConnection(@Nullable String reason) {
        if (connection != null) {
            LOG.info("FIX client {} is disconnected: {}", getName(), reason);
            connection.close();
            connection = null;
        }
    }

    private String getName() {
        return options.settings().clientCompId();
    }
}
