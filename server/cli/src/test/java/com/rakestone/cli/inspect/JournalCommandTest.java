package com.rakestone.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.JournalSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class JournalCommandTest {
    @Test
    void missingFirstEntriesAreProblemUnlessExcluded() {
        JournalSummary summary = new JournalSummary(101, new LogPosition(1, 200), 100, List.of());

        assertThat(JournalCommand.listProblems(summary, 1))
                .singleElement()
                .asString()
                .startsWith("Indexes 1 to 100 are missing");
        assertThat(JournalCommand.listProblems(summary, 101)).isEmpty();
    }
}
