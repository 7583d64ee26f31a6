package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.ExecutionOrigins;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.protocol.sbe.LogoutDecoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.WritePacer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** A strategy's session with one group. It follows the primary, delivers events in sequence and resends requests. */
final class GroupSession implements AutoCloseable {
    /** Bounds one poll, so that a long replay does not starve the caller's other work. */
    private static final int MAX_FRAMES_PER_POLL = 1024;

    /** A slow listener also ends a poll, so that heartbeats and its own requests leave. */
    private static final long MAX_POLL_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int FRAMES_PER_CLOCK_READ = 16;
    private static final int ORDER_SELECTION_VERSION = 5;

    /** A logon advances through these in order. Its end, at any step, returns to AWAITING_PRIMARY. */
    private enum State {
        AWAITING_PRIMARY,
        LOGGING_ON,
        RECEIVING_IMAGE,
        /** The cache receives the executions that precede its state image. */
        RECEIVING_HISTORY,
        /** Requests wait, because an event that has not arrived yet may answer them. */
        CATCHING_UP,
        READY,
        CLOSED
    }

    final RuleQueries ruleQueries = new RuleQueries();
    final PreviousDayCheck previousDayCheck;

    private final GroupRoute route;
    private final NanoClock clock;

    private final ReplicaSet replicas;
    private final SessionIdentity identity;
    private final PendingRequests pendingRequests;
    private final LoadShedder shedder;
    private final WritePacer writePacer;
    private final @Nullable GroupCache cache;
    private final @Nullable ObservedOrders observed;

    private ClientListener listener;
    private InboundFrame frame = new InboundFrame();
    private @Nullable ResumePoint finalResumePoint;

    private State state = State.AWAITING_PRIMARY;
    private @Nullable ReplicaLink logonLink;
    private long logonEpoch;
    private long logonSequence;
    private long highestClientOrderId = -1;
    private @Nullable StateImageBuilder imageBuilder;
    private @Nullable ClientTerminatedException termination;

    GroupSession(GroupRoute route, ClientOptions options, ClientListener listener, TransportContext context) {
        this.route = route;
        clock = context.clock();
        this.listener = listener;
        replicas = new ReplicaSet(context, route, options);
        identity =
                new SessionIdentity(options, route.groupId(), context.random().nextLong(1, Long.MAX_VALUE));
        pendingRequests = new PendingRequests(options.maxPendingRequests());
        previousDayCheck = new PreviousDayCheck(options);
        shedder = new LoadShedder(pendingRequests);
        writePacer = new WritePacer(context.clock());
        cache = options.cache()
                .map(orderCache -> orderCache.addGroup(route, identity))
                .orElse(null);
        observed = options.hasObservedOrders() ? new ObservedOrders(route) : null;
    }

    /** Handles inbound frames and timers, and returns the number of frames. */
    int receiveFrames(long nowNs) {
        // The listener may have thrown, or begun to close the client, between two answers of a run or two notices.
        deliverShedAnswers();
        if (cache != null && state != State.CLOSED) {
            deliverNotices(cache.riskStatus);
        }
        int frameCount = 0;
        for (ReplicaLink link : replicas.getLinks()) {
            if (state != State.CLOSED) {
                frameCount += pollLink(link, nowNs);
            }
        }
        if (state != State.CLOSED) {
            followPrimary();
            shedder.queueDueRun(nowNs);
            if (state == State.READY && logonLink != null) {
                ruleQueries.sendQueries(logonLink.getConnection());
            }
            replicas.maintainLinks(nowNs, logonLink, state == State.LOGGING_ON, isReady() && isAwaitingAnswer());
        }

        return frameCount;
    }

    /** Sends what the sockets accept, and returns the number of writes. */
    int flush(long nowNs) {
        if (state == State.READY && logonLink != null && previousDayCheck.offerMessage(logonLink.getConnection())) {
            int requestCount = pendingRequests.sendFrames(logonLink.getConnection());
            if (requestCount > 0) {
                writePacer.onRequests(requestCount);
                writePacer.onWrite(nowNs);
            }
        }
        return replicas.flush();
    }

    /** As {@link #flush}, but leaves the requests that the {@link WritePacer} defers. */
    int flushPaced(long nowNs) {
        return writePacer.isWriteDeferred(nowNs, pendingRequests.estimateUnsentByteCount())
                ? replicas.flush()
                : flush(nowNs);
    }

    /** Later events reach {@code closeListener} instead of the strategy, so they do not advance the resume point. */
    void stopDelivery(ClientListener closeListener) {
        finalResumePoint = getResumePoint();
        listener = closeListener;
        // The caller may be the listener, whose event is part of the current frame.
        frame = new InboundFrame();
    }

    void cacheOrder(NewOrder order) {
        if (cache != null) {
            cache.orders.addOrder(order.toPendingState());
        }
    }

    void cacheAmendment(long clientOrderId, long origClientOrderId, long quantity) {
        if (cache != null) {
            cache.orders.addAmendment(clientOrderId, origClientOrderId, quantity);
        }
    }

    List<Long> discardUnsentOrders() {
        List<Long> discardedIds = pendingRequests.discardUnsentOrders(shedder::isUnansweredShedId);
        if (cache != null) {
            discardedIds.forEach(cache.orders::discardRequest);
        }
        return discardedIds;
    }

    int getGroupId() {
        return route.groupId();
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean hearsEveryReplica() {
        return replicas.hearsEveryReplica();
    }

    boolean isCatchingUp() {
        return state == State.CATCHING_UP;
    }

    /** Returns whether more events of {@code tradingDay} may arrive. {@link TradingDays#PREVIOUS} may be any day. */
    boolean isDeliveringDay(int tradingDay) {
        int ownDay = getResumePoint().tradingDay();
        return state != State.CLOSED
                && (isCatchingUp() || ownDay == tradingDay || Math.min(ownDay, tradingDay) == TradingDays.PREVIOUS);
    }

    /** Reconnects, because only a new logon tells how many events remain. */
    void renewLogon() {
        if (logonLink != null) {
            logonLink.close();
            endLogon();
        }
    }

    long getLastSequence() {
        return identity.getLastSequence();
    }

    long getInstanceNumber() {
        return identity.getInstanceNumber();
    }

    boolean isAwaitingAnswer() {
        return state != State.CLOSED && getPendingRequestCount() > 0;
    }

    int getPendingRequestCount() {
        return pendingRequests.size() + shedder.getUnconfirmedCount();
    }

    /** The shed requests count too, which leaves a slot for the run that may have to precede a request. */
    boolean isFull(boolean isCancel) {
        return pendingRequests.isFull(
                shedder.getUnconfirmedCount() - (isCancel ? pendingRequests.getCancelReserve() : 0));
    }

    LoadShedder getShedder() {
        return shedder;
    }

    PendingRequests getPendingRequests() {
        return pendingRequests;
    }

    ResumePoint getResumePoint() {
        return finalResumePoint != null ? finalResumePoint : identity.getResumePoint();
    }

    /** Returns the strategy's highest ID in the journal at the last logon, or -1 before the first. */
    long getHighestClientOrderId() {
        return highestClientOrderId;
    }

    @Nullable
    ClientTerminatedException getTermination() {
        return termination;
    }

    String describeStatus() {
        return "group " + route.groupId() + ": " + state + " (" + replicas.describeStatus() + ")";
    }

    @Override
    public void close() {
        state = State.CLOSED;
        replicas.close();
        ruleQueries.cancelQueries();
        if (cache != null) {
            cache.isClosed = true;
        }
    }

    private int pollLink(ReplicaLink link, long nowNs) {
        link.maintainConnection(nowNs);
        endLogonIfEpochChanged(link);
        int frameCount = 0;
        while (frameCount < MAX_FRAMES_PER_POLL && link.receiveFrame(frame)) {
            frameCount++;
            switch (frame.getKind()) {
                case ROLE_ANNOUNCEMENT -> replicas.onRoleAnnouncement(link, frame.announcement.primaryEpoch());
                case HEARTBEAT_EXTENSION -> link.setHeartbeatExtension(frame.heartbeatExtension.durationMs());
                case CLOCK_PROBE -> link.answerClockProbe(frame.clockProbe.gatewayTimeNs());
                case LOGOUT -> onLogout(link, frame.logout);
                case SYMBOL_RULES -> ruleQueries.onAnswer(frame.symbolRules);
                default -> onLogonFrame(link);
            }
            endLogonIfEpochChanged(link);
            if (frameCount % FRAMES_PER_CLOCK_READ == 0 && clock.nanoTime() - nowNs > MAX_POLL_DURATION_NS) {
                break;
            }
        }
        return frameCount;
    }

    private void endLogonIfEpochChanged(ReplicaLink link) {
        if (state != State.CLOSED && link == logonLink && link.getPrimaryEpoch() != logonEpoch) {
            endLogon();
        }
    }

    private void endLogon() {
        state = State.AWAITING_PRIMARY;
        logonLink = null;
        imageBuilder = null;
        if (cache != null) {
            cache.offsets = new WallClockOffsets();
        }
        shedder.setSendWindow(0);
    }

    private void followPrimary() {
        ReplicaLink primary = replicas.selectLink(logonLink);
        if (primary != logonLink) {
            endLogon();
            if (primary != null
                    && cache != null
                    && primary.getConnection().getProtocolVersion() < EventCodec.NAMED_EXECUTION_VERSION) {
                terminateSession(TerminationReason.UNSUPPORTED_VERSION, "a cache needs a gateway of release 0.3.0");
            } else if (primary != null
                    && identity.hasSelectedOrder()
                    && primary.getConnection().getProtocolVersion() < ORDER_SELECTION_VERSION) {
                terminateSession(TerminationReason.UNSUPPORTED_VERSION, "selectOrder needs a gateway of release 0.5.0");
            } else if (primary != null && identity.offerLogon(primary.getConnection(), primary.getPrimaryEpoch())) {
                state = State.LOGGING_ON;
                logonLink = primary;
                logonEpoch = primary.getPrimaryEpoch();
            }
        }
        RefusalReason refusal = primary == null ? replicas.findMajorityRefusal() : null;
        if (refusal != null) {
            terminateSession(TerminationReason.fromRefusal(refusal), replicas.describeStatus());
        }
    }

    /** The events of an abandoned logon were dropped, so only the current one can end the trading day. */
    private void onLogout(ReplicaLink link, LogoutDecoder logout) {
        boolean isFinal = logout.reason() == LogoutReason.WRONG_TRADING_DAY
                ? link == logonLink && logout.epoch() == logonEpoch
                : logout.reason() != LogoutReason.NOT_PRIMARY;
        if (isFinal
                && logout.reason() == LogoutReason.WRONG_TRADING_DAY
                && identity.onDayEnd(state != State.LOGGING_ON, logonSequence)) {
            link.setPrimaryEpoch(0);
        } else if (isFinal) {
            terminateSession(TerminationReason.fromLogout(logout.reason()), logout.detail());
        } else if (logout.epoch() == link.getPrimaryEpoch()) {
            link.setPrimaryEpoch(0);
        }
    }

    /** Frames of an abandoned logon are dropped. The current logon delivers its events, and answers its requests. */
    private void onLogonFrame(ReplicaLink link) {
        if (link != logonLink) {
            return;
        }
        if (frame.getKind() == InboundFrame.Kind.PERMISSION_NOTICE) {
            listener.onPermission(
                    route.groupId(), frame.permissionNotice.strategyId(), frame.permissionNotice.account());
        } else if (state == State.LOGGING_ON) {
            if (frame.getKind() == InboundFrame.Kind.LOGON_ACCEPTED && frame.logonAccepted.epoch() == logonEpoch) {
                onLogonAccepted(frame.logonAccepted);
            } else if (frame.getKind() == InboundFrame.Kind.JOURNAL_GENERATION) {
                identity.onJournalGeneration(frame.generation.journalGeneration());
            } else if (frame.getKind() == InboundFrame.Kind.CURRENT_TRADING_DAY) {
                identity.onCurrentTradingDay(frame.currentTradingDay.tradingDay());
            } else if (frame.getKind() == InboundFrame.Kind.REMOVED_GROUP_NOTICE) {
                listener.onRemovedGroup();
            } else if (observed != null && frame.getKind() == InboundFrame.Kind.WALL_CLOCK_OFFSET) {
                observed.offsets.addOffset(frame.wallClockOffset);
            } else if (cache != null && frame.getKind() == InboundFrame.Kind.WALL_CLOCK_OFFSET) {
                cache.offsets.addOffset(frame.wallClockOffset);
            }
        } else if (cache != null && cache.riskStatus.tryApplyFrame(frame)) {
            deliverNotices(cache.riskStatus);
        } else if (cache != null && state == State.RECEIVING_HISTORY && frame.getKind() == InboundFrame.Kind.EVENT) {
            onHistoryEvent(cache, frame.event);
        } else if (state == State.RECEIVING_IMAGE && imageBuilder != null) {
            onImageFrame(imageBuilder);
        } else if (frame.getKind() == InboundFrame.Kind.EVENT) {
            if (observed != null && frame.isNamedAck()) {
                observed.addRequest(frame.namedAck, frame.event);
            }
            onEvent(frame.event);
        } else if (frame.getKind() == InboundFrame.Kind.SEND_WINDOW) {
            shedder.setSendWindow(frame.sendWindow.requestCount());
        } else if (frame.getKind() == InboundFrame.Kind.ORDER_SEARCH_STATUS && identity.hasSelectedOrder()) {
            onSearchStatus(frame.searchStatus.remainingCount());
        } else {
            onUnexpectedFrame();
        }
    }

    private void onLogonAccepted(LogonAcceptedDecoder reply) {
        if (identity.needsExecutionHistory() && !identity.isInHistory(reply)) {
            terminateSession(
                    TerminationReason.INVALID_SEQUENCE,
                    "the cache's " + identity.getResumePoint()
                            + " is not in the group's history; start a cache from the day's opening positions");
            return;
        }
        identity.onLogonAccepted(reply);
        replicas.onAnswer();
        logonSequence = reply.lastSequence();
        if (identity.isReadingEarlierDay()) {
            state = State.RECEIVING_HISTORY;
            return;
        }
        if (cache != null) {
            cache.riskStatus.onLogonAccepted();
        }
        highestClientOrderId = reply.highestClientOrderId();
        pendingRequests.rewindSendPosition();
        ruleQueries.rewindQueries();
        previousDayCheck.onLogonAccepted();
        writePacer.discardRequests();
        if (identity.needsStateImage()) {
            state = State.RECEIVING_IMAGE;
            imageBuilder = new StateImageBuilder(route);
        } else {
            advanceSequence(identity.getLastSequence());
        }
    }

    private void onSearchStatus(long remainingCount) {
        if (remainingCount == 0) {
            state = State.READY;
        } else {
            listener.onSearchProgress(route.groupId(), remainingCount);
        }
    }

    private void onImageFrame(StateImageBuilder builder) {
        switch (frame.getKind()) {
            case IMAGE_ORDER -> builder.addOrder(frame.imageOrder, frame.getBodyLength());
            case IMAGE_REPLACE -> builder.addReplace(frame.imageReplace);
            case IMAGE_POSITION -> builder.addPosition(frame.imagePosition, frame.getBodyLength());
            case IMAGE_END -> {
                state = State.RECEIVING_HISTORY;
                deliverCompleteImage();
            }
            default -> onUnexpectedFrame();
        }
    }

    private void onHistoryEvent(GroupCache groupCache, Event event) {
        if (event.sequence <= identity.getLastSequence() || event.sequence > logonSequence) {
            onUnexpectedFrame();
            return;
        }
        groupCache.updatePositions(event);
        identity.advanceHistory(event.sequence);
        deliverCompleteImage();
    }

    private void deliverCompleteImage() {
        StateImageBuilder builder = imageBuilder;
        if (builder == null || (cache != null && identity.getLastSequence() < logonSequence)) {
            return;
        }
        imageBuilder = null;
        advanceSequence(logonSequence);
        StateImage image = builder.build(identity.getResumePoint());
        if (cache != null) {
            cache.loadImage(image);
            cache.orders.loadReplaces(builder.replaces);
        } else if (observed != null) {
            observed.orders.loadImage(image);
            observed.orders.loadReplaces(builder.replaces);
        }
        listener.onStateImage(route.groupId(), image);
    }

    private void deliverNotices(RiskStatus riskStatus) {
        for (RiskNotice notice = riskStatus.pollNotice(); notice != null; notice = riskStatus.pollNotice()) {
            listener.onRiskNotice(route.groupId(), notice);
        }
    }

    private void onEvent(Event event) {
        if (isAnswer(event) && shedder.tryHoldAnswer(event)) {
            deliverShedAnswers();
        } else {
            deliverEvent(event);
        }
    }

    private void deliverShedAnswers() {
        while (state != State.CLOSED && shedder.pollAnswer(frame.event)) {
            if (shedder.hasRunAnswer()) {
                notifyListener(frame.event);
            } else {
                deliverEvent(frame.event);
            }
        }
    }

    private void deliverEvent(Event event) {
        long expectedSequence = identity.getLastSequence() + 1;
        if (event.sequence == expectedSequence || (identity.hasSelectedOrder() && event.sequence > expectedSequence)) {
            advanceSequence(event.sequence);
        } else if (event.sequence != 0) {
            terminateSession(
                    TerminationReason.PROTOCOL_ERROR,
                    "expected sequence " + expectedSequence + ", but received " + event);
            return;
        }
        if (isAnswer(event)) {
            pendingRequests.completeRequest(event.clientOrderId);
            writePacer.onAnswer();
            replicas.onAnswer();
        }
        notifyListener(event);
    }

    private void notifyListener(Event event) {
        if (cache != null) {
            cache.applyEvent(event);
        } else if (observed != null) {
            observed.applyEvent(event);
        }
        listener.onEvent(route.groupId(), event);
    }

    private static boolean isAnswer(Event event) {
        return event.isOutcome()
                || event.type == EventType.ID_CONFLICT
                || (event.type == EventType.NOTE && !ExecutionOrigins.isOrigin(event));
    }

    private void advanceSequence(long sequence) {
        identity.advanceSequence(sequence);
        state = sequence >= logonSequence && !identity.hasSelectedOrder() ? State.READY : State.CATCHING_UP;
    }

    private void onUnexpectedFrame() {
        terminateSession(TerminationReason.PROTOCOL_ERROR, "unexpected " + frame + " in state " + state);
    }

    private void terminateSession(TerminationReason reason, String detail) {
        termination = new ClientTerminatedException(reason, route.groupId(), detail);
        close();
    }
}
