package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.reconcile.Break;
import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.Reconciliation;
import com.rakestone.audit.reconcile.SessionSummary;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Versions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerField;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A day consists of every journal range with its date, and of the ledger rows of its orders. */
class SelectedDayTest {
    /** The date of {@link JournalScript#wallClockNs}. An unused earlier date could not open again. */
    private static final int TODAY = 20270115;

    private static final int TOMORROW = TODAY + 1;

    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);
    private final Disk checkpoints = new MemoryDisk();

    @TempDir
    Path directory;

    @BeforeEach
    void activateVersion() {
        journal.activateVersion(Versions.V5);
    }

    @Test
    void dayThatOpensAgainAfterWrongDateIsExportedExplainedAndReconciled() throws IOException {
        rollThroughDays(TODAY, TOMORROW, TODAY);
        venue.tradeOrderChain();
        rollThroughDays(TOMORROW);

        assertThat(journal.exportDay(TODAY, checkpoints).lines())
                .filteredOn(row -> row.contains(",EVENT,FILLED,"))
                .hasSize(1);
        assertThat(journal.findHistories(TODAY, checkpoints, 1)).hasSize(1);
        Reconciliation result = reconcileDay(TODAY);
        assertThat(result.getBreaks()).isEmpty();
        assertThat(result.getSessions()).containsExactly(new SessionSummary(1, 1, "ALPHA", 5, 6, 1, 0));
    }

    @Test
    void formerlyMistypedDateHasOnlyItsOwnBreaks() throws IOException {
        rollThroughDays(TOMORROW, TODAY);
        venue.tradeOrderChain();
        changeLastFill();
        rollThroughDays(TOMORROW);
        venue.tradeOrderChain();
        assertThat(reconcileDay(TOMORROW).getBreaks()).isEmpty();

        changeLastFill();
        assertBreaks(TOMORROW, Kind.REPORT_MISMATCH);
        assertBreaks(TODAY, Kind.REPORT_MISMATCH);
    }

    @Test
    void fillThatTheJournalLacksIsFoundAfterItsDay() throws IOException {
        venue.submitAcceptedOrder(1, 10);
        venue.addUnreportedFill(1, 4);
        detachAndOpenNextDay();

        assertBreaks(JournalScript.FIRST_DAY, Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void fillThatLaterDayBookedIsComparedForItsOrdersDay() throws IOException {
        venue.submitAcceptedOrder(1, 10);
        detachAndOpenNextDay();
        venue.addFill(1, 4, JournalScript.FIRST_DAY);
        assertBreaks(JournalScript.FIRST_DAY);

        changeLastFill();
        assertBreaks(JournalScript.FIRST_DAY, Kind.REPORT_MISMATCH);
    }

    private void detachAndOpenNextDay() {
        journal.addCommand(new Command.CloseDay());
        journal.addCommand(new Command.DetachSessions(1));
        journal.openDay(TODAY);
    }

    private void changeLastFill() {
        venue.rows.stream()
                .filter(row -> row.getType().isExecution())
                .reduce((first, second) -> second)
                .orElseThrow()
                .setField(LedgerField.QUANTITY, 5);
    }

    private void rollThroughDays(int... tradingDays) {
        for (int tradingDay : tradingDays) {
            venue.closeDay();
            journal.openDay(tradingDay);
        }
    }

    private void assertBreaks(int tradingDay, Kind... expectedKinds) throws IOException {
        assertThat(reconcileDay(tradingDay).getBreaks()).extracting(Break::kind).containsExactly(expectedKinds);
    }

    private Reconciliation reconcileDay(int tradingDay) throws IOException {
        return Reconciliation.run(
                journal.writeJournal(),
                List.of(venue.writeLedger(Files.createTempDirectory(directory, "ledger"))),
                List.of(),
                JournalScript.createOptions(tradingDay, checkpoints),
                name -> true,
                true);
    }
}
