package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.gateway.metrics.SessionTraffic;
import com.rakestone.gateway.pipeline.SignalSet;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.VenueChannel;
import com.rakestone.transport.DeadlineQueue;
import com.rakestone.transport.ReadyQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Runs the adapters of a share of the group's venue sessions. They advance independently, so an unreachable venue delays no
 * other. A duty cycle visits only the sessions that have input, output or a due timer. See journal/session-threads.md.
 */
public final class VenueStage implements Agent, AutoCloseable {
    /** Bounds how long a request waits while reports are being read. */
    private static final int MAX_MESSAGES_PER_READ = 512;

    /** A duty cycle may read this many more messages for each request that it has sent, so that its writes starve no read. */
    private static final int MESSAGES_PER_REQUEST = 4;

    record Assignment(SessionEndpoint endpoint, SessionChannel channel) {}

    final VenueChannel channel;
    private final int stageIndex;
    private final SessionContext context;
    private final VenueProtocolSelector protocols;
    private final StageChannels channels;
    private final SignalSet drainedStreams;
    private final NanoClock clock;

    /** A visit passes through both queues, in this order. */
    private final ReadyQueue<ScheduledSession> sendQueue = new ReadyQueue<>();

    private final ReadyQueue<ScheduledSession> receiveQueue = new ReadyQueue<>();
    private final DeadlineQueue deadlines = new DeadlineQueue();
    private final IntConsumer signalHandler = this::markReady;

    /** Logon numbers must keep rising if a session is removed and added again. */
    private final Map<Integer, Long> logonCountsBySession = new HashMap<>();

    /** The sessions that {@link #takeover} still waits for. */
    private final Queue<VenueSession> reconcilingSessions = new ArrayDeque<>();

    /** The sessions that {@link #logoutCompletion} still waits for. */
    private final Queue<VenueSession> loggingOutSessions = new ArrayDeque<>();

    private CompletableFuture<Void> logoutCompletion = CompletableFuture.completedFuture(null);
    private Int2ObjectHashMap<ScheduledSession> sessionsById = new Int2ObjectHashMap<>();
    private TakeoverLog.@Nullable Measurement takeover;
    private long resentCount;
    private long servingEpoch;
    private int reachableCount;
    private int refusedCount;
    private int handledProbeRequestCount;

    VenueStage(
            int stageIndex,
            SessionContext context,
            VenueProtocolSelector protocols,
            StageChannels channels,
            SignalSet drainedStreams) {
        this.stageIndex = stageIndex;
        this.context = context;
        this.protocols = protocols;
        this.channels = channels;
        this.drainedStreams = drainedStreams;
        channel = channels.venues().list().get(stageIndex);
        clock = context.transport().clock();
    }

    @Override
    public int doWork() {
        channels.venues().recordProgress(stageIndex);
        channel.changedSessions.drainIds(signalHandler);
        while (channel.tasks.runNextTask() > 0) {
            // No request may be sent before an earlier message is handled.
        }
        long nowNs = clock.nanoTime();
        pollProbeRequest(nowNs);
        deadlines.fireTimers(nowNs);
        int requestCount = 0;
        for (int remainingCount = sendQueue.beginPass(); remainingCount > 0; remainingCount--) {
            requestCount += sendQueue.takeItem().sendRequests(nowNs);
        }
        int messageCount = 0;
        int messageLimit = MAX_MESSAGES_PER_READ + MESSAGES_PER_REQUEST * requestCount;
        for (int remainingCount = receiveQueue.beginPass();
                remainingCount > 0 && messageCount < messageLimit;
                remainingCount--) {
            messageCount += receiveQueue.takeItem().receiveReports(nowNs);
        }
        context.entries().publish();
        if (channel.reachableVenueCount != reachableCount || channel.refusedLogonCount != refusedCount) {
            channel.refusedLogonCount = refusedCount;
            channel.reachableVenueCount = reachableCount;
        }
        pollTakeover();
        pollLogouts(nowNs);
        return requestCount + messageCount;
    }

    @Override
    public String roleName() {
        return "venue";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessionsById.values());
    }

    List<SessionStatus> pollStatuses() {
        // An earlier task of this duty cycle may have reconciled the last session.
        pollTakeover();
        return listSessions().stream().map(VenueSession::getStatus).toList();
    }

    List<SessionTraffic.Totals> copyTraffic() {
        return listSessions().stream().map(VenueSession::copyTraffic).toList();
    }

    /** {@code epoch} is 0, and {@code measurement} null, on a standby. */
    void setRole(long epoch, TakeoverLog.@Nullable Measurement measurement) {
        servingEpoch = epoch;
        context.entries().setEpoch(epoch);
        for (ScheduledSession scheduled : sessionsById.values()) {
            scheduled.session.setServingEpoch(epoch);
            scheduled.sendEntry.markReady();
        }
        takeover = measurement;
        restartTakeoverCount();
    }

    CompletableFuture<Void> logOutSessions(Duration pause) {
        for (ScheduledSession scheduled : sessionsById.values()) {
            scheduled.session.adapter.logOut(pause.toNanos());
            scheduled.sendEntry.markReady();
            loggingOutSessions.add(scheduled.session);
        }
        if (logoutCompletion.isDone()) {
            logoutCompletion = new CompletableFuture<>();
        }
        return logoutCompletion;
    }

    /** Closes the other sessions, adds the new ones, and updates the endpoints of the rest. */
    void setSessions(List<Assignment> assignments) {
        Int2ObjectHashMap<ScheduledSession> previousSessions = sessionsById;
        sessionsById = new Int2ObjectHashMap<>();
        for (Assignment assignment : assignments) {
            ScheduledSession previous =
                    previousSessions.remove(assignment.endpoint().sessionId());
            ScheduledSession scheduled = previous == null ? new ScheduledSession(assignment) : previous;
            scheduled.session.setEndpoint(assignment.endpoint());
            scheduled.sendEntry.markReady();
            sessionsById.put(assignment.endpoint().sessionId(), scheduled);
        }
        CloseHelper.closeAll(previousSessions.values());
        restartTakeoverCount();
    }

    /** The session may have been added and removed between two polls of the feed. */
    void runTask(int sessionId, Consumer<VenueSession> task) {
        ScheduledSession scheduled = sessionsById.get(sessionId);
        if (scheduled != null) {
            task.accept(scheduled.session);
            scheduled.sendEntry.markReady();
        }
    }

    /** A session that is unknown yet is ready once it is added. */
    private void markReady(int sessionId) {
        ScheduledSession scheduled = sessionsById.get(sessionId);
        if (scheduled != null) {
            scheduled.sendEntry.markReady();
        }
    }

    private List<VenueSession> listSessions() {
        return sessionsById.values().stream()
                .map(scheduled -> scheduled.session)
                .toList();
    }

    private void restartTakeoverCount() {
        resentCount = 0;
        reconcilingSessions.clear();
        if (takeover != null) {
            reconcilingSessions.addAll(listSessions());
        }
    }

    private void pollProbeRequest(long nowNs) {
        int requestCount = channel.probeRequestCount.get();
        if (requestCount != handledProbeRequestCount) {
            handledProbeRequestCount = requestCount;
            for (ScheduledSession scheduled : sessionsById.values()) {
                scheduled.session.adapter.confirmReachability(nowNs);
                scheduled.sendEntry.markReady();
            }
        }
    }

    private void pollTakeover() {
        while (!reconcilingSessions.isEmpty() && reconcilingSessions.element().isSendingOrDown()) {
            resentCount += reconcilingSessions.remove().adapter.getNotReceivedCount();
        }
        if (takeover != null && reconcilingSessions.isEmpty()) {
            takeover.onStageReconciled(resentCount);
            takeover = null;
        }
    }

    private void pollLogouts(long nowNs) {
        if (logoutCompletion.isDone()) {
            return;
        }
        while (!loggingOutSessions.isEmpty()
                && !loggingOutSessions.element().adapter.isLoggingOut(nowNs)) {
            loggingOutSessions.remove();
        }
        if (loggingOutSessions.isEmpty()) {
            logoutCompletion.complete(null);
        }
    }

    /** A session with its entries in this stage's queues. */
    private final class ScheduledSession implements AutoCloseable {
        private final ReadyQueue<ScheduledSession>.Entry sendEntry = sendQueue.createEntry(this);
        private final ReadyQueue<ScheduledSession>.Entry receiveEntry = receiveQueue.createEntry(this);
        private final DeadlineQueue.Timer timer = deadlines.createTimer(sendEntry::markReady);
        private final VenueSession session;
        private boolean isReachable;
        private boolean isRefused;

        ScheduledSession(Assignment assignment) {
            SessionEndpoint endpoint = assignment.endpoint();
            int sessionId = endpoint.sessionId();
            VenueProtocol protocol = protocols.selectProtocol(endpoint.protocol());
            SessionContext ownContext = context.withPoller(
                    sendEntry.createPoller(context.transport().poller()));
            SessionJournal journal = new SessionJournal(
                    sessionId,
                    ownContext,
                    protocol,
                    () -> {
                        drainedStreams.addId(sessionId);
                        channels.engine().wakeup.run();
                    },
                    assignment.channel(),
                    () -> logonCountsBySession.merge(sessionId, 1L, Long::sum));
            session = new VenueSession(
                    endpoint,
                    journal,
                    current -> protocol.adapterFactory().createAdapter(ownContext, current, journal),
                    clock.nanoTime());
            session.setServingEpoch(servingEpoch);
        }

        int sendRequests(long nowNs) {
            session.pollConnection(nowNs);
            int sentCount = session.pacer.isSendDue(nowNs) ? session.adapter.sendRequests(nowNs) : 0;
            if (sentCount > 0) {
                session.pacer.onSend(sentCount, channels.strategies().getExcessLatencyNs(), nowNs);
                sendEntry.markReady();
            }
            receiveEntry.markReady();
            return sentCount;
        }

        int receiveReports(long nowNs) {
            int messageCount = session.adapter.receiveReports(MAX_MESSAGES_PER_READ);
            session.journal.flushReports();
            setReachability(session.adapter.isDirectlyReachable(), session.adapter.isLogonRefused());
            long delayNs = messageCount > 0 ? 0 : session.getPollDelayNs(nowNs);
            if (delayNs > 0) {
                timer.scheduleNoLaterThan(nowNs + delayNs);
            } else {
                sendEntry.markReady();
            }
            return messageCount;
        }

        @Override
        public void close() {
            setReachability(false, false);
            CloseHelper.closeAll(sendEntry, receiveEntry, session);
        }

        private void setReachability(boolean isReachableNow, boolean isRefusedNow) {
            reachableCount += (isReachableNow ? 1 : 0) - (isReachable ? 1 : 0);
            isReachable = isReachableNow;
            refusedCount += (isRefusedNow ? 1 : 0) - (isRefused ? 1 : 0);
            isRefused = isRefusedNow;
        }
    }
}
