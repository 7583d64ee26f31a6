package com.rakestone.audit.replay;

import com.rakestone.engine.CommandFrames;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.Versions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.Batch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a journal through a fresh engine. The journal holds only inputs, so this recomputes every outcome, event
 * and venue request. An entry belongs to the trading day that was current before it was applied. A date that
 * was opened by mistake can open again, so a day consists of all the journal ranges with its date.
 */
public final class Replay implements AutoCloseable {
    private static final long PROGRESS_INTERVAL_ENTRIES = 1 << 16;

    private final GroupJournal journal;
    private final ReplayOptions options;
    private final ReplayOutput output = new ReplayOutput();
    private final @Nullable Checkpoints checkpoints;
    private final EventStore eventStore;
    private final VersionedEngine engine;
    private final Set<Integer> registeredGroupIds = new TreeSet<>();
    private long index;
    private final ExpandableArrayBuffer entry = new ExpandableArrayBuffer();
    private long wallClockNs;
    private int tradingDay;
    private @Nullable ReplayListener runListener;
    private boolean hasSelectedDay;
    private boolean hasEarlierDay;
    private boolean isPastSelectedDay;
    private boolean isStopped;

    public Replay(GroupJournal journal, ReplayOptions options) {
        this.journal = journal;
        this.options = options;
        checkpoints = options.checkpointDisk() == null
                ? null
                : new Checkpoints(options.checkpointDisk(), journal, this::createIdleEngine);
        Disk scratchDisk = options.scratchDisk();
        eventStore = EventStore.openEmpty(new EventStoreContext(
                scratchDisk, scratchDisk::delete, SystemNanoClock.INSTANCE, options.eventStore()));
        engine = new VersionedEngine(
                Capacities.MINIMAL,
                new ReplayHistory(eventStore, () -> getEngine().getActiveVersion() == Versions.V1, this::onDayStarted),
                output,
                Versions.SUPPORTED.max());
    }

    /** Returns an engine in which to inspect a snapshot. It must apply no entry. */
    private VersionedEngine createIdleEngine() {
        return new VersionedEngine(Capacities.MINIMAL, eventStore, new ReplayOutput(), Versions.SUPPORTED.max());
    }

    /** Points {@code decoder} at the body of the entry. */
    public static <D extends MessageDecoderFlyweight> D decodeEntry(D decoder, DirectBuffer buffer, int frameOffset) {
        decoder.wrap(buffer, frameOffset + Frame.HEADER_LENGTH, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        return decoder;
    }

    /** Replays to the end of the selected day, or of the journal. */
    public void run(ReplayListener listener) {
        runFromDay(options.tradingDay(), listener);
    }

    /** Like {@link #run}, but starts from no saved state that is later than the opening of {@code firstDay}. */
    public void runFromDay(int firstDay, ReplayListener listener) {
        if (checkpoints != null && firstDay != TradingDays.ALL) {
            checkpoints.loadLatest(engine, firstDay);
        }
        if (firstDay != TradingDays.ALL) {
            new AuditBases(journal, this::createIdleEngine).loadLatest(engine, firstDay);
        }
        replayEntries(listener, false);
    }

    /** Continues an earlier replay with the same options, whose {@link #saveState state} the engine has loaded. */
    public void resume(ReplayEnd end, ReplayListener listener) {
        hasSelectedDay = end.hasSelectedDay();
        hasEarlierDay = end.hasEarlierDay();
        wallClockNs = end.wallClockNs();
        reportGroups(end.registeredGroupIds());
        replayEntries(listener, end.hasOutcome());
    }

    /** Version 1 needs the day's event history too. */
    public boolean isResumable() {
        return !isStopped && engine.getActiveVersion() != Versions.V1;
    }

    public void saveState(Disk disk, String name) {
        Checkpoints.writeState(disk, name, ByteBuffer.allocate(0), engine);
    }

    public ReplayEnd getEnd() {
        return new ReplayEnd(
                index,
                wallClockNs,
                tradingDay,
                engine.getSummary().dayState() == EngineSummary.DayState.CLOSED,
                output.hasOutcome,
                hasSelectedDay,
                hasEarlierDay,
                isStopped,
                List.copyOf(registeredGroupIds));
    }

    private void replayEntries(ReplayListener listener, boolean hasOutcome) {
        runListener = listener;
        index = engine.getAppliedIndex();
        engine.setReportObserver(report -> {
            if (output.listener != null) {
                listener.onReport(report);
            }
        });
        beginDay(listener);
        output.hasOutcome = hasOutcome;
        journal.readBatches(index + 1, batch -> applyBatch(batch, listener));
        getEnd().reportCompleteness(journal, options);
    }

    /** Returns the engine, for queries only. */
    public VersionedEngine getEngine() {
        return engine;
    }

    public ReferenceSnapshot getReferenceData() {
        return output.referenceData;
    }

    public int getGroupId() {
        return journal.getGroupId();
    }

    /** Returns the index of the current entry or, after {@link #run}, of the last one. */
    public long getIndex() {
        return index;
    }

    public long getWallClockNs() {
        return wallClockNs;
    }

    public int getTradingDay() {
        return tradingDay;
    }

    public boolean isDaySelected(int day) {
        return options.tradingDay() == TradingDays.ALL || options.tradingDay() == day;
    }

    public boolean isCurrentDaySelected() {
        return isDaySelected(tradingDay);
    }

    /** Returns whether the replay has ended with the selected day, and has omitted the rest of the journal. */
    public boolean isStopped() {
        return isStopped;
    }

    @Override
    public void close() {
        eventStore.close();
    }

    private boolean applyBatch(Batch batch, ReplayListener listener) {
        while (!eventStore.hasCapacity()) {
            eventStore.getAgent().doWork();
        }
        wallClockNs = batch.getWallClockTimeNs();
        engine.beginBatch(batch.getEpoch(), batch.getJournalTimeNs(), wallClockNs);
        int frameOffset = batch.getEntriesOffset();
        for (long entryIndex = batch.getFirstIndex(); entryIndex <= batch.getLastIndex(); entryIndex++) {
            // A checkpoint and the end of a day can both be inside a batch.
            if (entryIndex > index && !isStopped) {
                index = entryIndex;
                applyEntry(batch.getBuffer(), frameOffset, listener);
            }
            frameOffset += Frame.getFrameLength(batch.getBuffer(), frameOffset);
        }
        return !isStopped;
    }

    private void applyEntry(DirectBuffer buffer, int frameOffset, ReplayListener listener) {
        if (output.listener != null) {
            listener.onEntry(buffer, frameOffset);
        }
        int frameLength = Frame.getFrameLength(buffer, frameOffset);
        entry.putBytes(0, buffer, frameOffset, frameLength);
        engine.applyEntries(index, entry.byteArray(), 0, frameLength);
        if (engine.getTradingDay() != tradingDay) {
            beginDay(listener);
            if (checkpoints != null) {
                checkpoints.saveIfAbsent(engine, wallClockNs);
            }
        }
        if (CommandFrames.isCommand(Frame.getType(entry, 0)) && isCurrentDaySelected()) {
            reportGroupsOfOpenDay();
        }
        if (index % PROGRESS_INTERVAL_ENTRIES == 0) {
            options.progress().onProgress(journal, index);
        }
    }

    /** A group that is added during an open day joins it. */
    private void reportGroupsOfOpenDay() {
        EngineSummary summary = engine.getSummary();
        if (summary.dayState() == EngineSummary.DayState.OPEN) {
            reportGroups(summary.registeredGroupIds());
        }
    }

    private void reportGroups(List<Integer> groupIds) {
        registeredGroupIds.addAll(groupIds);
        options.progress().onRegisteredGroups(journal, groupIds);
    }

    /** After a restore by version 3 or 4, a venue's report opens the day on which it was made, and belongs to that day. */
    private void onDayStarted() {
        if (!CommandFrames.isCommand(Frame.getType(entry, 0))) {
            beginDay(Objects.requireNonNull(runListener));
        }
    }

    private void beginDay(ReplayListener listener) {
        if (output.listener != null) {
            listener.onDayEnded();
        }
        // Version 1 records no used dates.
        if (!isPastSelectedDay
                && options.tradingDay() != TradingDays.ALL
                && tradingDay == options.tradingDay()
                && (engine.isDayUsed(tradingDay) || output.hasOutcome)) {
            isPastSelectedDay = true;
            isStopped = !listener.needsLaterDays();
        }
        tradingDay = engine.getTradingDay();
        output.hasOutcome = false;
        output.listener = isCurrentDaySelected() || (listener.receivesOtherDays() && !isStopped) ? listener : null;
        if (isCurrentDaySelected()) {
            reportGroups(engine.getSummary().registeredGroupIds());
        }
        hasSelectedDay |= isCurrentDaySelected();
        hasEarlierDay |= tradingDay != 0 && tradingDay < options.tradingDay();
    }
}
