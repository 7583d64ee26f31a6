package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.gateway.pipeline.TimeShare;
import com.rakestone.protocol.Frame;
import com.rakestone.transport.ReadyQueue;
import com.rakestone.transport.TransportContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.Agent;

/** Serves the connections of a share of the strategies. A duty cycle visits only those that have work. */
public final class StrategyAgent implements Agent, AutoCloseable {
    static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int CHUNK_LIMIT = 16;
    private static final int MAX_ARRIVALS_PER_CYCLE = 16;

    /** A backlog grows without flow control by the orders and positions that change during its state image. */
    static final long MAX_BACKLOG_BYTES_PER_STAGE = 16 << 20;

    private static final long BACKLOG_CHECK_INTERVAL_BYTES = 1 << 20;
    private static final long SOCKET_WRITE_DURATION_NS = TimeUnit.MICROSECONDS.toNanos(15);

    /** A duty cycle reads at most this many sessions of each queue. See journal/idle-connections.md. */
    private static final int MAX_READS_PER_QUEUE = 256;

    /** It also leaves a queue after this many requests, which bounds the duty cycle of a shared thread. */
    static final int MAX_REQUESTS_PER_QUEUE = 768;

    /** Many ready sessions share those requests, down to this many. A client that gets no answer for 300 ms logs on again. */
    private static final int MIN_FRAME_LIMIT = 64;

    private final StageState stage;
    private final ConnectionLimits connectionLimits;
    private final StrategyChannel channel;
    private final TransportContext transport;
    private final SessionTicker ticker;
    private final TimeShare writeShare;
    private final List<StrategySession> sessions = new ArrayList<>();
    private final Int2ObjectHashMap<List<StrategySession>> sessionsByStrategy = new Int2ObjectHashMap<>();
    private final ChunkQueue.Handler notificationHandler = this::onNotifications;
    private final Consumer<StrategyChannel.Arrival> arrivalHandler = this::adoptConnection;
    private ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    private boolean isBacklogFirst;
    private long uncheckedNotificationBytes;

    public StrategyAgent(
            StrategyContext context, StrategyChannel channel, TransportContext transport, AdmissionOptions options) {
        this.channel = channel;
        this.transport = transport;
        writeShare = new TimeShare(
                SOCKET_WRITE_DURATION_NS, Integer.MAX_VALUE, transport.clock().nanoTime());
        stage = new StageState(context, channel, transport.clock(), options);
        connectionLimits = new ConnectionLimits(stage);
        ticker = new SessionTicker(sessions, transport.clock().nanoTime());
    }

    @Override
    public int doWork() {
        channel.progress.recordProgress();
        stage.cycleTimeNs = transport.clock().nanoTime();
        checkReferenceData();
        int workCount = channel.arrivals.drain(arrivalHandler, MAX_ARRIVALS_PER_CYCLE);
        workCount += receiveRequests();
        workCount += channel.notifications.poll(notificationHandler, CHUNK_LIMIT);
        channel.lookups.publish();
        stage.inFlightLimit.adjustLimit(stage.context.backlogStartTimeNs().getAsLong(), stage.cycleTimeNs);
        if (ticker.pollRound(stage.cycleTimeNs)) {
            onTick();
        }
        workCount += sendToSessions();
        channel.imageRequests.publish();
        return workCount;
    }

    @Override
    public String roleName() {
        return "strategy";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessions);
        channel.arrivals.drain(arrival -> arrival.connection().close());
    }

    private void adoptConnection(StrategyChannel.Arrival arrival) {
        List<StrategySession> ownSessions =
                sessionsByStrategy.computeIfAbsent(arrival.principal().id(), strategyId -> new ArrayList<>());
        List.copyOf(ownSessions).stream()
                .filter(StrategySession::isFinished)
                .forEach(finished -> removeSession(sessions.indexOf(finished)));
        StrategySession session =
                new StrategySession(stage, arrival.principal(), arrival.connection(), transport.poller());
        session.checkAccess(referenceData);
        if (session.isOpen() && connectionLimits.tryAdmitSession(session, ownSessions, sessions.size())) {
            ownSessions.add(session);
            sessions.add(session);
        } else {
            // A client takes a Refusal as final, but the limit is temporary.
            session.close();
        }
    }

    /** Disconnects the sessions with the largest backlogs until the sum is within its limit. */
    private void enforceBacklogLimit() {
        long totalBytes = 0;
        for (int index = 0; index < sessions.size(); index++) {
            totalBytes += sessions.get(index).getBacklogBytes();
        }
        while (totalBytes > MAX_BACKLOG_BYTES_PER_STAGE) {
            StrategySession largest =
                    Collections.max(sessions, Comparator.comparingLong(StrategySession::getBacklogBytes));
            totalBytes -= largest.getBacklogBytes();
            largest.disconnectClient("the strategy has not read a backlog of " + largest.getBacklogBytes() + " bytes");
        }
        uncheckedNotificationBytes = 0;
    }

    /** The queues take turns at being first, so that neither starves while the pipeline is full. */
    private int receiveRequests() {
        isBacklogFirst = !isBacklogFirst;
        int workCount = receiveFrom(isBacklogFirst ? stage.backlogQueue : stage.inputQueue);
        workCount += receiveFrom(isBacklogFirst ? stage.inputQueue : stage.backlogQueue);
        if (stage.inputQueue.isEmpty()) {
            stage.completeReceiveTimeNs = stage.cycleTimeNs;
        }
        channel.entries.publish();
        return workCount;
    }

    /** The sessions that are left stay first in the queue, so none starves under overload. */
    private int receiveFrom(ReadyQueue<StrategySession> queue) {
        int workCount = 0;
        int readCount = 0;
        int remainingCount = queue.beginPass();
        int frameLimit = Math.min(
                StrategySession.FRAME_LIMIT,
                Math.max(MIN_FRAME_LIMIT, MAX_REQUESTS_PER_QUEUE / Math.max(1, remainingCount)));
        for (;
                remainingCount > 0
                        && readCount < MAX_READS_PER_QUEUE
                        && workCount < MAX_REQUESTS_PER_QUEUE
                        && channel.entries.hasCapacity();
                remainingCount--) {
            StrategySession session = queue.takeItem();
            long position = session.getConsumedPosition();
            int requestCount = session.receive(frameLimit);
            readCount += requestCount > 0 || session.getConsumedPosition() != position ? 1 : 0;
            workCount += requestCount;
        }
        if (remainingCount == 0) {
            queue.rotateItems();
        } else if (readCount == MAX_READS_PER_QUEUE) {
            // Heartbeats do not count as work, and the poller does not report the other sockets again.
            channel.wakeup.run();
        }
        return workCount;
    }

    /** A pass over all sessions would keep requests waiting in their sockets. See journal/thread-layout.md. */
    private int sendToSessions() {
        long nowNs = transport.clock().nanoTime();
        long writeLimit = 1L + writeShare.computeItemCount(nowNs);
        int writeCount = 0;
        int workCount = 0;
        stage.sendDeadlines.fireTimers(nowNs);
        int remainingCount = stage.sendQueue.beginPass();
        for (; remainingCount > 0 && writeCount < writeLimit; remainingCount--) {
            int byteCount = stage.sendQueue.takeItem().send(nowNs);
            writeCount += byteCount > 0 ? 1 : 0;
            workCount += byteCount > StrategySession.MAX_HEARTBEAT_LENGTH ? 1 : 0;
        }
        if (remainingCount > 0 && workCount == 0) {
            // Heartbeats do not count as work, so the thread would block before the others.
            channel.wakeup.run();
        }
        writeShare.endTurn(transport.clock().nanoTime());
        return workCount;
    }

    private int onNotifications(long epoch, DirectBuffer buffer, int startOffset, int endOffset) {
        checkReferenceData();
        int offset = startOffset;
        while (offset < endOffset) {
            long token = Notification.getToken(buffer, offset);
            int frameOffset = offset + Notification.HEADER_LENGTH;
            if (token == Notification.ROLE_CHANGE_TOKEN) {
                onRoleChange(channel.takeRoleChange());
            }
            List<StrategySession> recipients = sessionsByStrategy.get(Notification.getStrategyId(token));
            for (int index = 0; recipients != null && index < recipients.size(); index++) {
                recipients
                        .get(index)
                        .onNotification(token, Notification.getLogonNumber(buffer, offset), buffer, frameOffset);
            }
            offset = frameOffset + Frame.getFrameLength(buffer, frameOffset);
        }
        uncheckedNotificationBytes += endOffset - startOffset;
        if (uncheckedNotificationBytes >= BACKLOG_CHECK_INTERVAL_BYTES) {
            enforceBacklogLimit();
        }
        return endOffset;
    }

    private void onRoleChange(RoleChange change) {
        stage.applyRoleChange(change);
        stage.roleChangeTimeNs = transport.clock().nanoTime();
        sessions.forEach(StrategySession::onEpochChanged);
        stage.inFlightLimit.onTakeover(transport.clock().nanoTime());
    }

    private void onTick() {
        RelayLimit.enforceLimit(channel, sessions);
        stage.heartbeatExtensionTickCount = Heartbeats.computeExtensionTickCount(sessions.size());
        boolean hasResponsiveStrategy = false;
        boolean hasRecentFrame = false;
        for (int index = sessions.size() - 1; index >= 0; index--) {
            StrategySession session = sessions.get(index);
            hasResponsiveStrategy = hasResponsiveStrategy || session.isResponsive();
            hasRecentFrame = hasRecentFrame || session.hasRecentFrame();
            if (session.isFinished()) {
                removeSession(index);
            }
        }
        channel.hasResponsiveStrategy = hasResponsiveStrategy;
        channel.hasRecentFrame = hasRecentFrame;
        channel.lookupWaitNs = ticker.pollLookupWaitNs();
        channel.requestAgeNs = stage.maxAdmittedAgeNs;
        stage.maxAdmittedAgeNs = 0;
        channel.excessLatencyNs = stage.inFlightLimit.pollExcessLatencyNs();
    }

    /** Runs before events are delivered, so that no observer sees an event from after its access ended. */
    @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
    private void checkReferenceData() {
        if (referenceData != stage.context.referenceData().get()) {
            referenceData = stage.context.referenceData().get();
            sessions.forEach(session -> session.checkAccess(referenceData));
        }
    }

    private void removeSession(int index) {
        StrategySession session = sessions.remove(index);
        ticker.onSessionRemoved(index);
        session.close();
        Objects.requireNonNull(sessionsByStrategy.get(session.getStrategyId())).remove(session);
    }
}
