package com.rakestone.audit.replay;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.TradingDays;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a replay has ended. With the engine's snapshot, it is all that {@link Replay#resume} needs.
 *
 * @param wallClockNs of the last batch, which ties the position to its journal
 * @param hasOutcome whether {@code tradingDay} has had an outcome
 * @param isStopped whether the selected day is over, so that later entries cannot change the result
 * @param registeredGroupIds the groups that the selected days have had
 */
public record ReplayEnd(
        long index,
        long wallClockNs,
        int tradingDay,
        boolean isDayClosed,
        boolean hasOutcome,
        boolean hasSelectedDay,
        boolean hasEarlierDay,
        boolean isStopped,
        List<Integer> registeredGroupIds) {
    public static ReplayEnd readFrom(DataInputStream input) throws IOException {
        List<Integer> groupIds = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            groupIds.add(input.readInt());
        }
        return new ReplayEnd(
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readBoolean(),
                input.readBoolean(),
                input.readBoolean(),
                input.readBoolean(),
                input.readBoolean(),
                groupIds);
    }

    public void writeTo(DataOutputStream output) throws IOException {
        output.writeInt(registeredGroupIds.size());
        for (int groupId : registeredGroupIds) {
            output.writeInt(groupId);
        }
        output.writeLong(index);
        output.writeLong(wallClockNs);
        output.writeInt(tradingDay);
        for (boolean flag : List.of(isDayClosed, hasOutcome, hasSelectedDay, hasEarlierDay, isStopped)) {
            output.writeBoolean(flag);
        }
    }

    public boolean isInJournal(GroupJournal journal) {
        return journal.testBatch(index, batch -> batch.getWallClockTimeNs() == wallClockNs);
    }

    /** Returns whether {@code journal} has further entries that may belong to the result. */
    public boolean isBehind(GroupJournal journal) {
        return !isStopped && index < journal.getLastIndex();
    }

    /** Tells the progress listener how complete the result is. Throws if the journal lacks the selected day. */
    public void reportCompleteness(GroupJournal journal, ReplayOptions options) {
        // The handover during a group's shutdown can leave an uncommitted epoch start, which changes no order of a
        // closed day.
        if (!isStopped && !journal.isCommitted() && !(isDayClosed && journal.omitsOnlyEpochStarts())) {
            options.progress().onOmittedEntries(journal);
        }
        if (!hasSelectedDay && (hasEarlierDay || !options.progress().acceptLaterJournal(journal))) {
            throw new InvalidInputException(journal.describeJournal() + " has no trading day " + options.tradingDay()
                    + "; it reached trading day " + tradingDay);
        }
        boolean isDaySelected = options.tradingDay() == TradingDays.ALL || options.tradingDay() == tradingDay;
        options.progress().onEnd(journal, isDayClosed || !isDaySelected);
    }
}
