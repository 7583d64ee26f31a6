package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.protocol.Versions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReopenedCheckpointTest {
    /** The date of {@link JournalScript#wallClockNs}. */
    private static final int TODAY = 20270115;

    @Test
    void realDayOfAMistypedDateNeedsNoArchiveOfItsFirstOpening() {
        JournalScript journal = new JournalScript();
        VenueScript venue = new VenueScript(journal);
        Disk checkpoints = new MemoryDisk();
        journal.activateVersion(Versions.V5);
        venue.closeDay();
        journal.openDay(TODAY + 1);
        venue.closeDay();
        long firstKeptIndex = journal.getLastIndex();
        journal.openDay(TODAY);
        venue.closeDay();
        journal.openDay(TODAY + 1);
        journal.addNewOrder(1, 1);
        Disk disk = journal.writeReplica(1).disk();
        exportDay(disk, checkpoints);
        Disk archives = new MemoryDisk();
        JournalBackup.archiveRange(disk, disk, firstKeptIndex, journal.getLastIndex(), archives);

        assertThat(exportDay(archives, checkpoints)).contains(",EVENT,ACKED,");
    }

    private static String exportDay(Disk disk, Disk checkpoints) {
        GroupJournal journal = new GroupJournal(1, List.of(new ReplicaJournal(disk, disk)));
        return JournalScript.exportDay(List.of(journal), TODAY + 1, checkpoints);
    }
}
