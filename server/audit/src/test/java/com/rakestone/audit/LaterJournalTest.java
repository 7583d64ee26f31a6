package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.trail.ReplayedTrail;
import com.rakestone.audit.trail.TrailExport;
import com.rakestone.audit.trail.TrailFilter;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.storage.memory.MemoryDisk;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class LaterJournalTest implements ReplayOptions.ProgressListener {
    @Test
    void groupMayLackOnlyTheDaysBeforeItsFirst() {
        assertThatCode(() -> exportDay(JournalScript.FIRST_DAY - 1)).doesNotThrowAnyException();
        assertThatThrownBy(() -> exportDay(JournalScript.FIRST_DAY + 1)).hasMessageContaining("has no trading day");
    }

    @Override
    public void onProgress(GroupJournal journal, long index) {}

    @Override
    public boolean acceptLaterJournal(GroupJournal journal) {
        return true;
    }

    private void exportDay(int tradingDay) {
        try (CsvWriter csv = new CsvWriter(new StringWriter(), TrailExport.COLUMNS)) {
            ReplayOptions options =
                    new ReplayOptions(tradingDay, new MemoryDisk(), null, EventStoreOptions.small(), this);
            TrailExport.writeRows(
                    ReplayedTrail.ofJournals(new JournalScript().writeJournal(), options), TrailFilter.ALL, csv);
        }
    }
}
