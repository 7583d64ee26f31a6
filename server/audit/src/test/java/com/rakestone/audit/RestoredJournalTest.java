package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayListener;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.engine.api.Alarm;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.Versions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskOutputStream;
import com.rakestone.storage.disk.NumberedFiles;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.memory.MemoryDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Two journals share the entries of a backup. One was lost, and the other continues it in a later generation. */
class RestoredJournalTest {
    private static final int SECOND_DAY = JournalScript.FIRST_DAY + 1;
    private static final int MISTYPED_DAY = 20270120;
    private static final long GENERATION = 1_800_000_000;
    private static final String LOST_REQUEST = "REQUEST,CANCEL,1,,777,";
    private static final String RESTORED_REQUEST = "REQUEST,CANCEL,1,,888,";

    private final JournalScript lost = new JournalScript();
    private final JournalScript restored = new JournalScript();
    private int backupIndex = restored.getLastIndex();
    private final Disk archives = new MemoryDisk();
    private final Disk checkpoints = new MemoryDisk();

    @Test
    void archivesAndCheckpointsOfTheLostHistoryAreSkipped() {
        tradeSecondDay(lost, 777);
        LongStream.range(1000, 1100).forEach(id -> lost.addCancel(id, 1));
        archiveJournal(lost, 1);
        assertThat(exportDay(SECOND_DAY)).contains(LOST_REQUEST);

        restoreAndTrade();
        archiveJournal(restored, backupIndex + 1);

        assertThat(exportDay(TradingDays.ALL)).contains(RESTORED_REQUEST).doesNotContain(LOST_REQUEST);
        assertThat(exportDay(SECOND_DAY))
                .contains(RESTORED_REQUEST, "," + GENERATION + TrailExportTest.EMPTY_OPTIONAL_COLUMNS + "\n")
                .doesNotContain(LOST_REQUEST);
    }

    @Test
    void lostHistoryDoesNotReplaceTheMissingStartOfAGeneration() {
        LongStream.range(1000, 1100).forEach(id -> lost.addCancel(id, 1));
        archiveJournal(lost, 1);
        restoreAndTrade();
        archiveJournal(restored, backupIndex + 3);

        assertThatThrownBy(() -> exportDay(TradingDays.ALL))
                .hasMessageContaining("generation " + GENERATION + ", whose start it lacks");
    }

    @Test
    void baseReplacesTheJournalBeforeTheBackupForLaterDaysOnly() throws IOException {
        writeBase();
        restoreAndTrade();
        archiveJournal(restored, backupIndex + 1);

        assertThat(exportDay(SECOND_DAY)).contains(RESTORED_REQUEST);
        assertThatThrownBy(() -> exportDay(JournalScript.FIRST_DAY)).hasMessageContaining("lacks index 1");
    }

    @Test
    void mistypedLaterDateBeforeTheBaseIsReplayed() throws IOException {
        VenueScript venue = new VenueScript(restored);
        restored.activateVersion(Versions.V5);
        venue.closeDay();
        restored.openDay(MISTYPED_DAY);
        restored.addCancel(777, 1);
        venue.closeDay();
        restored.openDay(MISTYPED_DAY - 5);
        backupIndex = restored.getLastIndex();
        archiveJournal(restored, 1);
        writeBase();
        restored.startGeneration(GENERATION);
        archiveJournal(restored, backupIndex + 1);

        assertThat(exportDay(MISTYPED_DAY)).contains("REQUEST,CANCEL,1,,777,");
    }

    private void restoreAndTrade() {
        restored.wallClockNs++;
        restored.startGeneration(GENERATION);
        tradeSecondDay(restored, 888);
    }

    private static void tradeSecondDay(JournalScript journal, long cancelId) {
        new VenueScript(journal).startNextDay();
        journal.addCancel(cancelId, 1);
    }

    /** Each entry is a batch, so that an archive can start at any index. */
    private void archiveJournal(JournalScript journal, long firstIndex) {
        Disk disk = journal.writeReplica(1).disk();
        JournalBackup.archiveRange(disk, disk, firstIndex, journal.getLastIndex(), archives);
    }

    private void writeBase() throws IOException {
        String name = NumberedFiles.getName("archive-base-", backupIndex, ".state");
        try (Replay replay =
                        new Replay(restored.writeJournal().get(0), JournalScript.createOptions(TradingDays.ALL, null));
                OutputStream output =
                        new DiskOutputStream(archives, name, archives.allocateBuffer(archives.getChunkLength()))) {
            replay.run(new ReplayListener() {
                @Override
                public void onEntry(DirectBuffer buffer, int frameOffset) {}

                @Override
                public void onReport(VenueReport report) {}

                @Override
                public void onAlarm(Alarm alarm) {}
            });
            UnsafeBuffer chunk = new UnsafeBuffer(new byte[4096]);
            ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
            replay.getEngine().writeSnapshot(chunk, length -> snapshot.write(chunk.byteArray(), 0, length));
            snapshot.writeTo(output);
        }
    }

    private String exportDay(int tradingDay) {
        return JournalScript.exportDay(
                List.of(new GroupJournal(1, List.of(new ReplicaJournal(archives, archives)))), tradingDay, checkpoints);
    }
}
