package com.rakestone.gateway.strategy;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.EventFieldsDecoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.transport.WritePacer;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** One accepted logon: admits its requests to the journal and delivers its events. */
final class StrategyLogon implements RetryFilter.Journal {
    /** 100 ms. */
    private static final int TICKS_PER_RETRY_COUNTS_ENTRY = 4;

    private static final int MAX_UNANSWERED_NOTES = 4096;

    private final StageState stage;
    private final LogonScope scope;
    private final FrameOutbox outbox;
    private final EventStream events;
    private final RetryResponder retryResponder;
    private final RetryFilter retryFilter;
    private final EventFieldsDecoder eventFields = new EventFieldsDecoder();
    private final WritePacer writePacer;
    private final AdmissionWindow window;
    private final RequestBacklog backlog;
    private final QueuedShedIds shedIds = new QueuedShedIds();
    private final Predicate<Request> backlogConsumer;
    private final Predicate<Request> cancelConsumer;
    private long tickCount;
    private int sendWindow;
    private int unansweredNoteCount;
    private boolean mayShed = true;

    /** A local high-water mark. Reading the event store's own would take its cache line from the event stage. */
    private long highestId;

    /** Events are sent from {@code resumeSequence + 1}. Those up to {@code accepted.lastSequence()} are in the history. */
    StrategyLogon(
            StageState stage,
            LogonScope scope,
            FrameOutbox outbox,
            long resumeSequence,
            LogonAcceptedDecoder accepted,
            EventStream.Format eventFormat) {
        this.stage = stage;
        this.scope = scope;
        this.outbox = outbox;
        writePacer = new WritePacer(stage.clock);
        writePacer.setMinInterval(eventFormat.writeIntervalNs());
        HistoryAccess history = Objects.requireNonNull(stage.history);
        events = new EventStream(
                history, stage.context.referenceData(), scope, outbox, resumeSequence, accepted.lastSequence());
        events.setFormat(eventFormat);
        retryResponder = new RetryResponder(stage.journal, scope, outbox, events);
        retryFilter = new RetryFilter(stage, scope, this, retryResponder);
        highestId = accepted.highestClientOrderId();
        window = new AdmissionWindow(stage, scope);
        backlog = new RequestBacklog(stage.backlogPool, shedIds);
        backlogConsumer = retryFilter::offerRequest;
        cancelConsumer = retryFilter::offerOvertakingCancel;
    }

    boolean isObserver() {
        return scope.logonNumber() == 0;
    }

    int getTradingDay() {
        return scope.tradingDay();
    }

    /** From now on, the logon only delivers the rest of its trading day's events. */
    void endDay() {
        events.endDay();
    }

    boolean hasDayEnded() {
        return events.hasDayEnded();
    }

    boolean isBlockedByScale() {
        return events.isBlockedByScale();
    }

    boolean hasSentLastEventOfDay() {
        return events.isComplete();
    }

    /** Returns false if this strategy must wait. Its later requests stay in the socket, in order. */
    boolean offerRequest(Request request, boolean mayBypassBacklog) {
        request.hasHighestId = request.getClientOrderId() > highestId;
        shedIds.onRequestOffered(request, highestId);
        if (!(mayBypassBacklog && backlog.isEmpty() && retryFilter.offerRequest(request))
                && !backlog.tryAppendRequest(request)) {
            if (backlog.isLarge()) {
                window.onBacklogFull();
            }
            return false;
        }
        if (request.isShedRun()) {
            window.onShedRunRead();
        }
        highestId = Math.max(highestId, request.getClientOrderId());
        return true;
    }

    /** A note passes the backlog, so it precedes every request that was sent after it. Returns false if it must wait. */
    boolean offerNote(DirectBuffer buffer, int offset, int length) {
        if (unansweredNoteCount == MAX_UNANSWERED_NOTES) {
            return false;
        }
        unansweredNoteCount++;
        stage.journal.appendNote(scope, buffer, offset, length);
        return true;
    }

    /** Returns the number of queued requests that it journaled or answered. */
    int pollRequests(int maxBacklogCount) {
        if (hasDayEnded()) {
            return 0;
        }
        int requestCount = mayPollBacklog() ? backlog.pollCancels(cancelConsumer, stage.cycleTimeNs) : 0;
        requestCount += retryFilter.pollRequests();
        return requestCount + (mayPollBacklog() ? backlog.pollRequests(backlogConsumer, maxBacklogCount) : 0);
    }

    /** Returns whether {@link #pollRequests} may have work without further input. */
    boolean hasQueuedRequests() {
        return !backlog.isEmpty() || retryFilter.hasQueuedRequests();
    }

    /** The answers to retries would enlarge the outbox without a bound. */
    private boolean mayPollBacklog() {
        return !backlog.isEmpty() && !outbox.hasBacklog();
    }

    long getLookupWaitNs() {
        return hasDayEnded() ? 0 : retryFilter.getLookupWaitNs();
    }

    boolean hasUnjournaledRequest() {
        return !hasDayEnded()
                && (retryFilter.hasUnjournaledRequest()
                        || (!backlog.isEmpty() && !isBlockedByUnreadEvents() && !outbox.hasBacklog()));
    }

    /** Returns whether the next request may have to wait until the strategy has read more events. */
    boolean isBlockedByUnreadEvents() {
        return retryFilter.isFull() && events.isBehind();
    }

    @Override
    public boolean hasCapacity(Request request) {
        return window.hasCapacity(request);
    }

    @Override
    public void appendRequest(Request request) {
        if (request.isShedRun()) {
            shedIds.onRunJournaled(request.getClientOrderId());
        }
        window.appendRequest(request);
        writePacer.onRequests(1);
    }

    void enablePreviousDayCheck() {
        retryFilter.enablePreviousDayCheck();
    }

    /** The strategy has no room for another range of shed IDs. It must precede the first send window. */
    void forbidShedding() {
        mayShed = false;
    }

    void onTick(boolean isSocketDrained) {
        int newSendWindow = window.updateOverload(!backlog.isEmpty(), isSocketDrained);
        if (mayShed && newSendWindow != sendWindow && outbox.offerSendWindow(newSendWindow)) {
            sendWindow = newSendWindow;
        }
        if (++tickCount % TICKS_PER_RETRY_COUNTS_ENTRY == 0) {
            retryResponder.journalCounts();
        }
    }

    void close() {
        backlog.clear();
        window.close();
        retryFilter.close();
        retryResponder.journalCounts();
    }

    /** Each journaled request has exactly one answer: a sequenced outcome, or an unsequenced refusal of its ID. */
    void onEvent(DirectBuffer buffer, int frameOffset) {
        long sequence =
                eventFields.wrap(buffer, frameOffset + Frame.HEADER_LENGTH).sequence();
        if (sequence != 0) {
            events.onLiveEvent(sequence, buffer, frameOffset);
        }
        if (isObserver() || hasDayEnded()) {
            return;
        }
        if (sequence == 0 && !retryResponder.trySendDeferredAnswer(eventFields.clientOrderId(), eventFields.type())) {
            outbox.sendFrame(buffer, frameOffset);
        }
        if (sequence == 0 || Event.isOutcome(eventFields.type())) {
            retryFilter.onAnswer(eventFields.clientOrderId());
            writePacer.onAnswer();
            window.onAnswer();
            stage.inFlightLimit.onAnswer(writePacer.getLastLatencyNs(), writePacer.getExcessLatencyNs());
        } else if (unansweredNoteCount > 0
                && eventFields.type() == EventType.NOTE
                && eventFields.clientOrderId() != 0) {
            unansweredNoteCount--;
        }
    }

    /** Writes to the socket unless the {@link WritePacer} defers that, and returns the number of bytes. */
    int sendEvents(long nowNs) {
        int byteCount = replayAndWriteEvents(nowNs);
        // The write has freed the send space for the next page. Requesting it only in the next duty cycle would halve
        // the rate of a replay, which may then never catch up with the live events.
        return byteCount > 0 && events.isReplayingFromDisk() ? byteCount + replayAndWriteEvents(nowNs) : byteCount;
    }

    private int replayAndWriteEvents(long nowNs) {
        if (events.replayEvents()) {
            // Without a write the duty cycle counts as idle, and the thread would block before each further read.
            stage.channel.wakeup.run();
        }
        int byteCount = getWriteDelayNs(nowNs) > 0 ? 0 : outbox.flush();
        if (byteCount > 0) {
            writePacer.onWrite(nowNs);
        }
        return byteCount;
    }

    /** Returns 0 unless the next write is deferred. */
    long getWriteDelayNs(long nowNs) {
        boolean isDeferred = writePacer.isWriteDeferred(nowNs, outbox.getUnsentByteCount())
                && !events.isBehind()
                && !outbox.hasBacklog();
        return isDeferred ? writePacer.getWriteDelayNs(nowNs) : 0;
    }

    boolean hasUnsentEvents() {
        return events.isBehind();
    }

    void journalDisconnect() {
        if (!isObserver() && !hasDayEnded()) {
            stage.journal.appendDisconnect(scope);
        }
    }
}
