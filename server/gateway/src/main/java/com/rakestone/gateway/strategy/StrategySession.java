package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.LogoutFrames;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.ClockProbeEncoder;
import com.rakestone.protocol.sbe.CurrentTradingDayEncoder;
import com.rakestone.protocol.sbe.EventOptionsDecoder;
import com.rakestone.protocol.sbe.HaltNoticeDecoder;
import com.rakestone.protocol.sbe.ImageEndDecoder;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.protocol.sbe.ImageReplaceDecoder;
import com.rakestone.protocol.sbe.JournalGenerationDecoder;
import com.rakestone.protocol.sbe.JournalGenerationEncoder;
import com.rakestone.protocol.sbe.LimitsNoticeDecoder;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.LogoutDecoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.NoteDecoder;
import com.rakestone.protocol.sbe.OrderSelectionDecoder;
import com.rakestone.protocol.sbe.PreviousDayCheckDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.RemovedGroupNoticeDecoder;
import com.rakestone.protocol.sbe.RiskStatusEndDecoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.ScopeLimitNoticeDecoder;
import com.rakestone.protocol.sbe.SendWindowDecoder;
import com.rakestone.protocol.sbe.SymbolQueryDecoder;
import com.rakestone.protocol.sbe.WallClockOffsetDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.DeadlineQueue;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Principal;
import com.rakestone.transport.ReadyQueue;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One authenticated strategy connection: its heartbeats, and at most one logon per epoch. */
final class StrategySession implements FrameHandler, AutoCloseable {
    static final int MAX_HEARTBEAT_LENGTH =
            Heartbeats.MAX_LENGTH + Frame.HEADER_LENGTH + ClockProbeEncoder.BLOCK_LENGTH;

    /** Bounds how long one busy strategy delays the others in a duty cycle. */
    static final int FRAME_LIMIT = 256;

    /** A socket that has not drained for this long is read into the logon's backlog, where a cancel can overtake. */
    private static final long READ_AHEAD_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int MAX_READ_AHEAD_POLLS = 32;

    /** A request that is only copied into the backlog costs a fraction of one that is journaled. */
    private static final int READ_AHEAD_FRAMES_PER_REQUEST = 32;

    /** The poller does not report that a full socket has space again. */
    private static final long FULL_SOCKET_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long NO_TOKEN = 0;
    private static final int NOTE_VERSION = 5;

    private final StageState stage;
    private final Principal principal;
    private final Connection connection;
    private final long connectionNumber;
    private final FrameOutbox outbox;
    private final ImageTransfer image;
    private final CreationTimes creationTimes;
    private final Heartbeats heartbeats;
    private final SilenceTimer silenceTimer;
    private final ReadyQueue<StrategySession>.Entry inputEntry;
    private final ReadyQueue<StrategySession>.Entry backlogEntry;
    private final ReadyQueue<StrategySession>.Entry sendEntry;
    private final DeadlineQueue.Timer sendTimer;
    private @Nullable PermissionNotifier permissionNotifier;

    /** Set from a Logon until it ends. */
    private long logonToken = NO_TOKEN;

    /** The Logon's lastSequence, or empty if it asked only for a state image. */
    private OptionalLong resumeSequence = OptionalLong.empty();

    private EventStream.Format eventFormat = EventStream.Format.DEFAULT;
    private @Nullable StrategyLogon logon;
    /** The journal generation that the client has stated for its next Logon, or 0. */
    private long statedGeneration;

    /** The ID of the OrderSelection that precedes the next Logon, or 0. */
    private long selectedOrderId;

    // From the EventOptions that precede the next Logon.
    private boolean namesExecutions;
    private long writeIntervalNs;

    private boolean isObserving;
    private int receivedCount;
    private long lastDrainTimeNs;
    private boolean wasDrained;
    private boolean isReadingAhead;

    StrategySession(StageState stage, Principal principal, Connection connection, Poller poller) {
        this.stage = stage;
        this.principal = principal;
        this.connection = connection;
        connectionNumber = stage.logonOrder.allocateConnectionNumber();
        lastDrainTimeNs = stage.cycleTimeNs;
        outbox = new FrameOutbox(connection);
        heartbeats = new Heartbeats(stage, connection);
        silenceTimer = new SilenceTimer(heartbeats);
        creationTimes = new CreationTimes(connection, heartbeats, stage.clock);
        image = new ImageTransfer(stage.channel.imageRequests, outbox);
        inputEntry = stage.inputQueue.createEntry(this);
        backlogEntry = stage.backlogQueue.createEntry(this);
        sendEntry = stage.sendQueue.createEntry(this);
        sendTimer = stage.sendDeadlines.createTimer(sendEntry::markReady);
        connection.attach(inputEntry.createPoller(poller));
        inputEntry.markReady();
        sendEntry.markReady();
    }

    int getStrategyId() {
        return principal.id();
    }

    /**
     * A closed session is kept until its logon has an answer, so that an accepted one gets its Disconnect entry, and until
     * its last requests are journaled.
     */
    boolean isFinished() {
        return !connection.isOpen() && (logon == null ? logonToken == NO_TOKEN : !logon.hasUnjournaledRequest());
    }

    boolean hasRequestedLogon() {
        return logonToken != NO_TOKEN;
    }

    Role getRole() {
        return principal.role();
    }

    boolean isOpen() {
        return connection.isOpen();
    }

    boolean isRelayed() {
        return connection.isRelayed();
    }

    boolean isObserving() {
        return isObserving;
    }

    int getStaleTickCount() {
        return silenceTimer.getStaleTickCount();
    }

    long getBacklogBytes() {
        return outbox.getBacklogBytes();
    }

    long getLookupWaitNs() {
        return logon == null ? 0 : logon.getLookupWaitNs();
    }

    void disconnectClient(String reason) {
        outbox.discardBacklog();
        connection.close(reason);
    }

    boolean isResponsive() {
        return connection.isOpen() && silenceTimer.isResponsive() && !isGatewayObserver();
    }

    /** Each gateway's FIX acceptor observes all day, which does not show that a strategy is present. */
    private boolean isGatewayObserver() {
        return principal.keyGeneration() == Principal.SECRET_HOLDER_GENERATION;
    }

    /** Excludes a relayed connection, so that a primary that hears no strategy directly hands over. */
    boolean hasRecentFrame() {
        return connection.isOpen() && !connection.isRelayed() && silenceTimer.hasRecentFrame() && !isGatewayObserver();
    }

    /** Returns a value that changes with each frame that {@link #receive} consumes. */
    long getConsumedPosition() {
        return connection.getConsumedPosition();
    }

    /**
     * Takes up to {@code frameLimit} requests from the socket, and twice as many from the backlog. Returns the work done, in requests;
     * heartbeats are excluded.
     */
    int receive(int frameLimit) {
        if (wasDrained) {
            // Until its socket became readable, the session was not polled.
            lastDrainTimeNs = Math.max(lastDrainTimeNs, stage.completeReceiveTimeNs);
        }
        receivedCount = logon == null ? 0 : logon.pollRequests(2 * frameLimit);
        silenceTimer.recordPoll();
        connection.poll(this, frameLimit);
        if (logon != null && stage.cycleTimeNs - lastDrainTimeNs > READ_AHEAD_DELAY_NS) {
            readAhead();
        }
        wasDrained = connection.isDrained();
        if (wasDrained) {
            lastDrainTimeNs = stage.cycleTimeNs;
            creationTimes.onDrained();
        }
        if ((!wasDrained && connection.isOpen()) || (logon != null && logon.hasQueuedRequests())) {
            backlogEntry.markReady();
        }
        if (receivedCount > 0 && hasOutput()) {
            sendEntry.markReady();
        }
        return receivedCount;
    }

    /** Returns the number of bytes written to the socket. */
    int send(long nowNs) {
        heartbeats.sendIfDue();
        creationTimes.sendDueProbe();
        outbox.drainBacklog();
        if (connection.isOpen()) {
            image.requestDuePart();
        }
        if (logon != null && logon.hasSentLastEventOfDay()) {
            logOut(LogoutReason.WRONG_TRADING_DAY, "trading day " + logon.getTradingDay() + " has no further event");
        }
        if (logon != null && logon.isBlockedByScale()) {
            refuseScale();
        }
        int byteCount = logon == null ? connection.flush() : logon.sendEvents(nowNs);
        if (byteCount > 0) {
            heartbeats.onWrite();
        }
        if (hasOutput()) {
            scheduleSend(byteCount > 0, nowNs);
        }
        if (byteCount > 0 && isBlockedByUnreadFrames()) {
            // The strategy is reading, although its heartbeats may be waiting behind a request.
            silenceTimer.restart();
        }
        return byteCount;
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        boolean isHeartbeat = CreationTimes.isClockFrame(type, length);
        if (!isHeartbeat && isBlockedByUnreadFrames()) {
            // Every poll delivers this frame again, so it does not show that the strategy still runs.
            return false;
        }
        silenceTimer.restart();
        if (isHeartbeat) {
            creationTimes.onClockFrame(type, buffer, offset, length);
            return true;
        }
        boolean isConsumed = true;
        if (Request.isRequest(type, buffer, offset, length)) {
            isConsumed = offerRequest(type, buffer, offset, length);
        } else if (type == NoteDecoder.TEMPLATE_ID && isValidNote(buffer, offset, length)) {
            isConsumed = !acceptsRequests() || Objects.requireNonNull(logon).offerNote(buffer, offset, length);
        } else if (type == LogonDecoder.TEMPLATE_ID && length == LogonDecoder.BLOCK_LENGTH) {
            handleLogon(new LogonDecoder().wrap(buffer, offset, length, 0));
            selectedOrderId = 0;
            namesExecutions = false;
            writeIntervalNs = 0;
        } else if (type == EventOptionsDecoder.TEMPLATE_ID && length == EventOptionsDecoder.BLOCK_LENGTH) {
            EventOptionsDecoder options = new EventOptionsDecoder().wrap(buffer, offset, length, 0);
            namesExecutions = options.namesExecutions() != 0;
            writeIntervalNs = TimeUnit.MICROSECONDS.toNanos(options.writeIntervalUs());
        } else if (type == JournalGenerationDecoder.TEMPLATE_ID && length == JournalGenerationDecoder.BLOCK_LENGTH) {
            statedGeneration = new JournalGenerationDecoder()
                    .wrap(buffer, offset, length, 0)
                    .journalGeneration();
        } else if (type == OrderSelectionDecoder.TEMPLATE_ID && length == OrderSelectionDecoder.BLOCK_LENGTH) {
            selectedOrderId =
                    new OrderSelectionDecoder().wrap(buffer, offset, length, 0).clientOrderId();
        } else if (type == PreviousDayCheckDecoder.TEMPLATE_ID && length == PreviousDayCheckDecoder.BLOCK_LENGTH) {
            if (acceptsRequests()) {
                Objects.requireNonNull(logon).enablePreviousDayCheck();
            }
        } else if (type == SymbolQueryDecoder.TEMPLATE_ID && length == SymbolQueryDecoder.BLOCK_LENGTH) {
            ScaledFrames.sendRules(outbox, stage.context.referenceData().get(), buffer, offset);
        } else {
            connection.refuseFrame(type, length);
        }
        if (isConsumed) {
            receivedCount++;
        }
        return isConsumed;
    }

    void onNotification(long token, int logonNumber, DirectBuffer buffer, int frameOffset) {
        if (token == logonToken) {
            onLogonFrame(logonNumber, buffer, frameOffset);
            sendEntry.markReady();
        } else if (logon != null && token == Notification.createToken(getStrategyId(), 0)) {
            logon.onEvent(buffer, frameOffset);
            sendEntry.markReady();
        }
    }

    /** EpochStarted ends every logon in the state machine, so no Disconnect entry is needed. */
    void onEpochChanged() {
        clearLogon();
        outbox.discardBacklog();
        heartbeats.onRoleChange();
        sendEntry.markReady();
    }

    void onTick() {
        heartbeats.onTick();
        if (connection.isOpen() && !connection.isDrained()) {
            // A TLS socket whose CA is retired becomes readable without an event of the poller.
            inputEntry.markReady();
        }
        creationTimes.onTick();
        sendEntry.markReady();
        if (logon != null) {
            logon.onTick(connection.isDrained());
        }
        if (silenceTimer.countTick(connection.isDrained())) {
            connection.close("the strategy sends no heartbeat");
        } else if (image.countTick()) {
            disconnectClient("the strategy does not read its state image");
        }
    }

    /** Disconnects a revoked key, with or without a logon, and ends an observer's logon that is no longer valid. */
    void checkAccess(ReferenceSnapshot referenceData) {
        if (!StrategyAcceptor.isRevoked(principal, referenceData)) {
            checkObserverAccess(referenceData);
            if (hasOutput()) {
                sendEntry.markReady();
            }
            return;
        }
        outbox.discardBacklog();
        sendLogout(stage.servingEpoch, LogoutReason.KEY_REVOKED, "the key of " + principal + " was revoked");
        connection.flush();
        connection.close("the key was revoked");
    }

    /** The state machine ends trading logons itself, but keeps no record of observers. */
    private void checkObserverAccess(ReferenceSnapshot referenceData) {
        if (permissionNotifier != null) {
            permissionNotifier.sendNewPermissions(referenceData.permissions());
        }
        if (logon == null || !logon.isObserver()) {
            return;
        }
        if (referenceData.tradingDay() != logon.getTradingDay()) {
            endDay(logon);
        } else if (!referenceData.strategyIds().contains(getStrategyId())
                && !referenceData.hasAccount(getStrategyId())) {
            logOut(LogoutReason.UNKNOWN_STRATEGY, "strategy " + getStrategyId() + " was removed");
        }
    }

    /** The logout waits for the day's last event, unless the client has no state to apply the events to. */
    private void endDay(StrategyLogon endedLogon) {
        if (outbox.isImagePending()) {
            logOut(LogoutReason.WRONG_TRADING_DAY, "trading day " + endedLogon.getTradingDay() + " has ended");
        } else {
            endedLogon.endDay();
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(inputEntry, backlogEntry, sendEntry, connection);

        if (logon != null) {
            logon.journalDisconnect();
        }
        clearLogon();
    }

    private boolean hasOutput() {
        return connection.isOpen()
                && (heartbeats.isDue()
                        || connection.getUnsentByteCount() > 0
                        || outbox.hasBacklog()
                        || (logon != null && logon.hasUnsentEvents()));
    }

    private void scheduleSend(boolean hasWritten, long nowNs) {
        long delayNs = logon == null ? 0 : logon.getWriteDelayNs(nowNs);
        if (delayNs == 0 && !hasWritten && connection.getUnsentByteCount() > 0) {
            delayNs = FULL_SOCKET_RETRY_INTERVAL_NS;
        }
        if (delayNs > 0) {
            sendTimer.scheduleNoLaterThan(nowNs + delayNs);
        } else {
            sendEntry.markReady();
        }
    }

    private void readAhead() {
        int initialCount = receivedCount;
        isReadingAhead = true;
        for (int pollCount = 0; pollCount < MAX_READ_AHEAD_POLLS; pollCount++) {
            if (connection.poll(this, FRAME_LIMIT) == 0) {
                break;
            }
        }
        isReadingAhead = false;
        receivedCount = initialCount - Math.floorDiv(initialCount - receivedCount, READ_AHEAD_FRAMES_PER_REQUEST);
    }

    private boolean isBlockedByUnreadFrames() {
        return outbox.hasBacklog() || (logon != null && logon.isBlockedByUnreadEvents());
    }

    private boolean isValidNote(DirectBuffer buffer, int offset, int length) {
        return stage.context.referenceData().get().activeVersion() >= NOTE_VERSION
                && VenueDetails.isPrintableEncoding(
                        buffer, offset + NoteDecoder.BLOCK_LENGTH, length - NoteDecoder.BLOCK_LENGTH);
    }

    /** Returns false if a request is dropped. That ends the logon of an observer. */
    private boolean acceptsRequests() {
        if (logon == null || logon.hasDayEnded()) {
            // The request was sent before the client learned that its logon had ended.
            return false;
        }
        if (logon.isObserver()) {
            logOut(LogoutReason.PROTOCOL_ERROR, "an observer cannot send requests");
            return false;
        }
        return true;
    }

    /** Returns false if the request must wait in the socket. */
    private boolean offerRequest(int type, DirectBuffer buffer, int offset, int length) {
        if (!acceptsRequests()) {
            return true;
        }
        Request request = stage.request;
        request.copyFrom(type, buffer, offset, length);
        long clientTimeNs = request.decodeClientTime(length);
        if (clientTimeNs == 0 && request.canExpire()) {
            creationTimes.onUntimedOrder();
        }
        request.creationTimeNs = creationTimes.computeLocalTime(clientTimeNs, stage.cycleTimeNs);
        request.readTimeNs = stage.cycleTimeNs;
        return Objects.requireNonNull(logon).offerRequest(request, !isReadingAhead);
    }

    private void handleLogon(LogonDecoder request) {
        if (request.epoch() != stage.servingEpoch || stage.servingEpoch == 0) {
            sendLogout(request.epoch(), LogoutReason.NOT_PRIMARY, "this replica does not lead that epoch");
        } else if (logonToken != NO_TOKEN) {
            connection.refuse(RefusalReason.MALFORMED_FRAME, "a second Logon in epoch " + request.epoch());
        } else if (principal.role() == Role.OBSERVER && !request.flags().observer()) {
            sendLogout(request.epoch(), LogoutReason.PROTOCOL_ERROR, "the key of " + principal + " can only observe");
        } else if (selectedOrderId != 0
                && (!request.flags().observer()
                        || request.flags().stateImage()
                        || request.flags().executionHistory())) {
            sendLogout(request.epoch(), LogoutReason.PROTOCOL_ERROR, "an OrderSelection needs an observer's replay");
        } else if (needsObserverPermit(request)
                && !stage.observerPermits.tryAcquirePermit(this, request.instanceId())) {
            sendLogout(
                    request.epoch(), LogoutReason.PROTOCOL_ERROR, stage.observerPermits.describeUsage(getStrategyId()));
        } else if (!stage.logonOrder.tryRecordLogon(getStrategyId(), connectionNumber, request)) {
            // An instance that still runs connects again, and then supersedes the other.
            connection.close("another instance has logged on since this connection was opened");
        } else {
            isObserving = request.flags().observer();
            if (isObserving && request.flags().executionHistory()) {
                announceTradingDay();
            } else if (getRole() == Role.OBSERVER) {
                permissionNotifier = new PermissionNotifier(getStrategyId(), outbox, stage.permissionIndex);
                permissionNotifier.sendNewPermissions(
                        stage.context.referenceData().get().permissions());
            }
            logonToken = stage.createLogonToken(getStrategyId());
            if (request.flags().stateImage()) {
                image.beginImage(logonToken);
            }
            eventFormat = new EventStream.Format(
                    request.flags().cache(),
                    request.flags().executionHistory(),
                    request.flags().observer(),
                    selectedOrderId,
                    namesExecutions,
                    writeIntervalNs);
            resumeSequence = outbox.isImagePending() && !eventFormat.isHistoryFiltered()
                    ? OptionalLong.empty()
                    : OptionalLong.of(request.lastSequence());
            stage.journal.appendLogon(
                    request,
                    principal,
                    logonToken,
                    statedGeneration != 0 && statedGeneration == getJournalGeneration());
        }
    }

    /** A trading client observes only to read its cache's executions of an earlier day. */
    private boolean needsObserverPermit(LogonDecoder request) {
        return request.flags().observer()
                && !(getRole() == Role.STRATEGY && request.flags().executionHistory());
    }

    /** The day precedes the Logon's entry, so a later roll cannot hide a day from the client. */
    private void announceTradingDay() {
        int tradingDay = stage.context.referenceData().get().tradingDay();
        outbox.sendVersion4Message(new CurrentTradingDayEncoder(), message -> message.tradingDay(tradingDay));
    }

    /** Handles LogonAccepted, a risk notice, a part of a state image, or Logout. */
    private void onLogonFrame(int logonNumber, DirectBuffer buffer, int frameOffset) {
        int type = Frame.getType(buffer, frameOffset);
        if (type == Notification.IMAGE_PART_END) {
            image.onPartAvailable();
            return;
        }
        if (type == SendWindowDecoder.TEMPLATE_ID) {
            if (logon != null) {
                logon.forbidShedding();
            }
            return;
        }
        if (!outbox.supportsScales() && ScaledFrames.hasScale(buffer, frameOffset)) {
            // The client cannot trade the symbol of such a position, which another strategy of its account may hold.
            if (type == ImageOrderDecoder.TEMPLATE_ID) {
                refuseScale();
            }
            return;
        }
        if (type == ImageOrderDecoder.TEMPLATE_ID) {
            outbox.sendImageOrder(buffer, frameOffset);
            return;
        }
        if ((isRiskNotice(type) && !eventFormat.hasCache())
                || (needsVersion4(type) && connection.getProtocolVersion() < FrameOutbox.VERSION_4)) {
            return;
        }
        if (type == LogoutDecoder.TEMPLATE_ID
                && logon != null
                && LogoutFrames.getReason(buffer, frameOffset) == LogoutReason.WRONG_TRADING_DAY) {
            endDay(logon);
            return;
        }
        if (type == LogonAcceptedDecoder.TEMPLATE_ID && getJournalGeneration() != 0) {
            outbox.sendMessage(
                    new JournalGenerationEncoder(), message -> message.journalGeneration(getJournalGeneration()));
        }
        outbox.sendFrame(buffer, frameOffset);
        if (type == LogonAcceptedDecoder.TEMPLATE_ID) {
            LogonAcceptedDecoder accepted = new LogonAcceptedDecoder()
                    .wrap(buffer, frameOffset + Frame.HEADER_LENGTH, LogonAcceptedDecoder.BLOCK_LENGTH, 0);
            image.onPartAvailable();
            LogonScope scope = new LogonScope(getStrategyId(), accepted.tradingDay(), logonNumber);
            // The state machine does not check the lastSequence of a logon with a state image.
            long startSequence = Math.max(0, Math.min(resumeSequence.orElse(Long.MAX_VALUE), accepted.lastSequence()));
            logon = new StrategyLogon(stage, scope, outbox, startSequence, accepted, eventFormat);
            // The stage may already have seen a change that was committed after this logon.
            checkAccess(stage.context.referenceData().get());
        } else if (type == ImageEndDecoder.TEMPLATE_ID) {
            image.endImage();
        } else if (type == LogoutDecoder.TEMPLATE_ID) {
            if (logon != null && outbox.isImagePending()) {
                // An aborted image does not end the logon in the state machine.
                logon.journalDisconnect();
            }
            clearLogon();
        }
    }

    private boolean needsVersion4(int type) {
        return type == ImageReplaceDecoder.TEMPLATE_ID
                || type == RemovedGroupNoticeDecoder.TEMPLATE_ID
                || (type == WallClockOffsetDecoder.TEMPLATE_ID && !isObserving);
    }

    private static boolean isRiskNotice(int type) {
        return type == HaltNoticeDecoder.TEMPLATE_ID
                || type == LimitsNoticeDecoder.TEMPLATE_ID
                || type == ScopeLimitNoticeDecoder.TEMPLATE_ID
                || type == WallClockOffsetDecoder.TEMPLATE_ID
                || type == RiskStatusEndDecoder.TEMPLATE_ID;
    }

    private long getJournalGeneration() {
        return stage.context.referenceData().get().journalGeneration();
    }

    /** A released client would read the amounts in the default scale. */
    private void refuseScale() {
        if (logon != null) {
            logon.journalDisconnect();
        }
        logOut(LogoutReason.PROTOCOL_ERROR, ScaledFrames.UPGRADE_ADVICE);
    }

    private void logOut(LogoutReason reason, String detail) {
        sendLogout(stage.servingEpoch, reason, detail);
        clearLogon();
    }

    private void sendLogout(long epoch, LogoutReason reason, String detail) {
        outbox.sendFrame(LogoutFrames.encodeFrame(epoch, reason, detail), 0);
    }

    private void clearLogon() {
        if (logon != null) {
            logon.close();
        }
        if (isObserving) {
            isObserving = false;
            stage.observerPermits.releasePermit(this);
        }
        permissionNotifier = null;
        image.endImage();
        logonToken = NO_TOKEN;
        logon = null;
    }
}
