package com.rakestone.audit.replay;

import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.TradingDays;
import com.rakestone.storage.disk.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replay covers and where it may write.
 *
 * @param tradingDay the only day that the listener receives, or {@link TradingDays#ALL}
 * @param scratchDisk an empty directory for the event history of the replayed engine
 * @param checkpointDisk where the state at each day's start is saved and looked up, or null
 */
public record ReplayOptions(
        int tradingDay,
        Disk scratchDisk,
        @Nullable Disk checkpointDisk,
        EventStoreOptions eventStore,
        ProgressListener progress) {
    @FunctionalInterface
    public interface ProgressListener {
        void onProgress(GroupJournal journal, long index);

        /** {@code isDayComplete} is false if the journal ends before the close of the selected or last trading day. */
        default void onEnd(GroupJournal journal, boolean isDayComplete) {}

        /** Called if the entries that are not known to be committed, and so are omitted, may belong to the result. */
        default void onOmittedEntries(GroupJournal journal) {}

        /** Called instead of {@link #onEnd} if the result is from an index that ends at {@code lastIndex}, before the journal does. */
        default void onUnindexedEntries(GroupJournal journal, long lastIndex) {}

        /** Receives the groups that {@code journal} has registered, whenever a selected day opens or may have gained one. */
        default void onRegisteredGroups(GroupJournal journal, List<Integer> groupIds) {}

        /** Returns whether the selected day may precede every day of {@code journal}, as in a group that was added later. */
        default boolean acceptLaterJournal(GroupJournal journal) {
            return false;
        }
    }
}
