package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.protocol.TradingDays;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.metadata.CommitPositionFile;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files a replay reads where they disagree, or where no replica has them all. */
class ArchiveSelectionTest {
    private final JournalScript journal = new JournalScript();
    private final Disk archives = new MemoryDisk();

    /** The lost history has the same epoch as the current one, and 200 entries of its own in three archives. */
    @ParameterizedTest
    @ValueSource(ints = {20, 80, 300})
    void archivesThatColdStartLostAreSkipped(int requestCount) {
        JournalScript lost = new JournalScript();
        LongStream.range(0, 200).forEach(index -> lost.addCancel(7000 + index, 1));
        archiveRange(lost, 1, 60);
        archiveRange(lost, 61, 120);
        archiveRange(lost, 121, lost.getLastIndex());
        journal.wallClockNs += TimeUnit.MINUTES.toNanos(1);
        LongStream.range(0, requestCount).forEach(index -> journal.addCancel(1000 + index, 1));
        Disk disk = journal.writeReplica(1).disk();
        String expected = exportReplica(new ReplicaJournal(disk, disk));

        assertThat(exportReplica(new ReplicaJournal(disk, archives))).isEqualTo(expected);

        archiveRange(journal, 1, journal.getLastIndex());
        assertThat(exportReplica(new ReplicaJournal(disk, archives))).isEqualTo(expected);
    }

    @Test
    void archivesAloneEndWithTheCurrentHistory() {
        JournalScript lost = new JournalScript();
        LongStream.range(0, 200).forEach(index -> lost.addCancel(7000 + index, 1));
        archiveRange(lost, 1, 120);
        archiveRange(lost, 121, lost.getLastIndex());
        journal.wallClockNs += TimeUnit.MINUTES.toNanos(1);
        LongStream.range(0, 20).forEach(index -> journal.addCancel(1000 + index, 1));
        archiveRange(journal, 1, journal.getLastIndex());

        assertThat(exportReplica(new ReplicaJournal(archives, archives)))
                .isEqualTo(exportReplica(journal.writeReplica(1)));
    }

    @Test
    void restoreOfANewerBackupDiscardsTheColdStartsHistory() {
        JournalScript coldStart = new JournalScript();
        coldStart.wallClockNs += TimeUnit.MINUTES.toNanos(1);
        LongStream.range(0, 20).forEach(index -> coldStart.addCancel(7000 + index, 1));
        archiveRange(coldStart, 1, coldStart.getLastIndex());
        LongStream.range(0, 100).forEach(index -> journal.addCancel(1000 + index, 1));
        long backupIndex = journal.getLastIndex();
        archiveRange(journal, 1, backupIndex);
        journal.startGeneration(1);
        archiveRange(journal, backupIndex + 1, journal.getLastIndex());

        assertThat(exportReplica(new ReplicaJournal(archives, archives)))
                .isEqualTo(exportReplica(journal.writeReplica(1)));
    }

    @Test
    void currentArchivesReplaceLostOnesAfterTheSegmentsArePruned() {
        JournalScript lost = new JournalScript();
        LongStream.range(0, 50).forEach(index -> lost.addCancel(7000 + index, 1));
        archiveRange(lost, 1, lost.getLastIndex());
        journal.wallClockNs += TimeUnit.MINUTES.toNanos(1);
        LongStream.range(0, 100).forEach(index -> journal.addCancel(1000 + index, 1));
        archiveRange(journal, 1, 80);
        archiveRange(journal, 81, journal.getLastIndex());

        assertThat(exportReplica(new ReplicaJournal(archives, archives)))
                .isEqualTo(exportReplica(journal.writeReplica(1)));
    }

    @Test
    void singleReplicaOmitsAckThatWasNeverCommitted() {
        journal.addNewOrder(1, 1);
        ReplicaJournal replica = journal.writeReplica(1);

        recordCommit(replica, journal.getLastIndex() - 1);
        assertThat(exportReplica(replica)).doesNotContain(",EVENT,ACKED,");

        recordCommit(replica, journal.getLastIndex());
        assertThat(exportReplica(replica)).contains(",EVENT,ACKED,");
    }

    @Test
    void twoReplicasEndAtTheLastEntryThatEitherShowsToBeCommitted() {
        journal.addNewOrder(1, 1);
        ReplicaJournal shorter = journal.writeReplica(1);
        long sharedIndex = journal.getLastIndex();
        journal.addNewOrder(2, 1);
        ReplicaJournal longer = journal.writeReplica(1);
        recordCommit(longer, 1);

        GroupJournal group = new GroupJournal(1, List.of(shorter, longer));

        assertThat(group.getLastIndex()).isEqualTo(sharedIndex);
        assertThat(group.getOmittedEntryCount()).isOne();
    }

    @Test
    void singleReplicaOfAnEarlierReleaseOmitsAckThatWasNeverCommitted() {
        journal.addNewOrder(1, 1);

        assertThat(exportReplica(journal.writeReplicaWithoutCommitPosition(1))).doesNotContain(",EVENT,ACKED,");
    }

    @Test
    void archivesExtendAnOutdatedCommitPosition() {
        journal.addNewOrder(1, 1);
        int archivedIndex = journal.getLastIndex();
        journal.addNewOrder(2, 1);
        Disk disk = journal.writeReplica(1).disk();
        recordCommit(new ReplicaJournal(disk, disk), 1);
        archiveRange(journal, 1, archivedIndex);

        GroupJournal group = new GroupJournal(1, List.of(new ReplicaJournal(disk, archives)));

        assertThat(group.getLastIndex()).isEqualTo(archivedIndex);
        assertThat(group.isCommitted()).isFalse();
    }

    @Test
    void twoReplicasOfAnEarlierReleaseEndAtTheirLastSharedEntry() {
        ReplicaJournal shorter = journal.writeReplicaWithoutCommitPosition(1);
        journal.addNewOrder(1, 1);

        GroupJournal group = new GroupJournal(1, List.of(shorter, journal.writeReplicaWithoutCommitPosition(1)));

        assertThat(group.getLastIndex()).isEqualTo(journal.getLastIndex() - 1);
    }

    private static void recordCommit(ReplicaJournal replica, long index) {
        long epoch = OfflineJournalReader.read(replica.disk(), replica.disk(), index, batch -> false)
                .last()
                .epoch();
        new CommitPositionFile(replica.disk()).writePosition(new LogPosition(epoch, index));
    }

    private void archiveRange(JournalScript script, long firstIndex, long lastIndex) {
        Disk disk = script.writeReplica(1).disk();
        JournalBackup.archiveRange(disk, disk, firstIndex, lastIndex, archives);
    }

    private static String exportReplica(ReplicaJournal replica) {
        return JournalScript.exportDay(List.of(new GroupJournal(1, List.of(replica))), TradingDays.ALL, null);
    }
}
