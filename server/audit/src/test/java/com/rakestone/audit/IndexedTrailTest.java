package com.rakestone.audit;

import static com.rakestone.audit.JournalScript.FIRST_DAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.audit.trail.IndexedTrail;
import com.rakestone.audit.trail.ReplayedTrail;
import com.rakestone.audit.trail.Trail;
import com.rakestone.audit.trail.TrailFilter;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index must give the answers of a replay. */
class IndexedTrailTest {
    private static final int PART_RECORD_COUNT = 200;

    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);
    private final Disk indexDisk = new MemoryDisk();
    private final List<Long> unindexedReports = new ArrayList<>();

    @Test
    void exportEqualsReplayAfterEachUpdate() {
        journal.activateVersion(Versions.V5);
        venue.tradeOrderChain();
        assertEqualExports(TradingDays.ALL, TrailFilter.ALL);
        LongStream.range(10, 110).forEach(id -> journal.addNewOrder(id, 201));
        venue.submitAcceptedOrder(200, 1);
        assertEqualExports(TradingDays.ALL, TrailFilter.ALL);
        assertEqualExports(FIRST_DAY, TrailFilter.ALL);
        venue.startNextDay();
        journal.addNewOrder(1, 5);
        venue.addFill(1, 3, FIRST_DAY);
        assertEqualExports(TradingDays.ALL, TrailFilter.ALL);
        assertEqualExports(FIRST_DAY, TrailFilter.ALL);
        assertThat(indexDisk.list("trail-1-all.state")).hasSize(1);
        assertThat(indexDisk.list("trail-1-" + FIRST_DAY + ".state")).isEmpty();
    }

    @Test
    void journalOfVersion1IsIndexedAgainBecauseItsRetriesNeedTheEventHistory() {
        journal.addNewOrder(1, 5);
        assertEqualExports(TradingDays.ALL, TrailFilter.ALL);
        journal.repeatLastEntry();
        assertThat(assertEqualExports(TradingDays.ALL, TrailFilter.ALL)).contains("repeats the outcome");
    }

    @Test
    void filtersSelectRequestsAndEventsAndTimeRangeSelectsEveryRow() {
        journal.activateVersion(Versions.V5);
        tradeFurtherOrders();
        journal.addCancel(900, 899);
        long timeNs = journal.wallClockNs;
        Set<String> accounts = Set.of(JournalScript.ACCOUNT);
        Set<String> symbols = Set.of(JournalScript.SYMBOL, "OTHER");
        assertThat(assertEqualExports(FIRST_DAY, TrailFilter.ofStrategy(1))).contains("UNKNOWN_ORDER");
        for (TrailFilter filter : List.of(
                new TrailFilter(0, accounts, Set.of(), timeNs, timeNs + 1),
                new TrailFilter(0, Set.of(), symbols, timeNs, timeNs + 1),
                new TrailFilter(1, accounts, symbols, timeNs, timeNs + 1))) {
            assertThat(assertEqualExports(FIRST_DAY, filter))
                    .contains("ACKED", "EpochStarted", "HALT")
                    .doesNotContain("UNKNOWN_ORDER");
        }
        assertThat(assertEqualExports(FIRST_DAY, new TrailFilter(0, Set.of(), Set.of(), 0, timeNs)))
                .hasLineCount(1);
        assertThat(assertEqualExports(FIRST_DAY, new TrailFilter(0, Set.of(), Set.of(), timeNs + 1, Long.MAX_VALUE)))
                .hasLineCount(1);
        TrailFilter misspelt = new TrailFilter(0, Set.of(), Set.of("XZY"), 0, Long.MAX_VALUE);
        assertThatThrownBy(() -> JournalScript.exportTrails(List.of(openIndex(FIRST_DAY, true)), misspelt))
                .hasMessage("the selected entries have no request or event of the symbols [XZY]");
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V4, Versions.V5})
    void historiesEqualReplay(int version) {
        journal.activateVersion(version);
        journal.addCommand(new Command.SetScopeLimits(
                HaltTarget.ofStrategy(1), Map.of(ScopeLimitType.MAX_ORDERS_PER_SECOND, 5000L)));
        venue.tradeOrderChain();
        tradeFurtherOrders();
        journal.addReplace(500, 2, 3);
        journal.addCancel(501, 10);
        GroupJournal written = journal.writeJournal().get(0);
        Trail replayed = new ReplayedTrail(written, JournalScript.createOptions(TradingDays.ALL, null));
        Trail indexed = openIndex(TradingDays.ALL, true);
        for (long id : List.of(1L, 3L, 10L, 300L, 400L, 500L, 501L)) {
            assertThat(describeHistories(indexed, id)).isNotEmpty().isEqualTo(describeHistories(replayed, id));
        }
        assertThat(indexed.findHistories(1, 777)).isEmpty();
        assertThat(indexed.findHistories(2, 1)).isEmpty();
    }

    @Test
    void historyNeedsNoReplay() {
        journal.activateVersion(Versions.V5);
        venue.tradeOrderChain();
        tradeFurtherOrders();
        ReplicaJournal replica = journal.writeReplica(7);
        Trail indexed = openIndex(new GroupJournal(1, List.of(replica)), FIRST_DAY, true);
        replica.disk().list("").forEach(replica.disk()::delete);
        assertThat(indexed.findHistories(1, 3).get(0).decisions()).hasSize(2);
        assertThat(describeHistories(indexed, 400)).contains("by risk-desk: pending news");
    }

    @Test
    void indexThatIsNotUpdatedReportsItsEnd() {
        assertThatThrownBy(() -> openIndex(FIRST_DAY, false)).hasMessageContaining("run 'audit index'");
        journal.addNewOrder(1, 5);
        long indexedCount = journal.getLastIndex();
        openIndex(FIRST_DAY, true);
        journal.addNewOrder(2, 5);
        assertThat(openIndex(FIRST_DAY, false).findHistories(1, 2)).isEmpty();
        assertThat(unindexedReports).containsExactly(indexedCount);
    }

    @Test
    void indexOfAnotherJournalIsRefused() {
        openIndex(FIRST_DAY, true);
        journal.wallClockNs++;
        assertThatThrownBy(() -> openIndex(FIRST_DAY, true)).hasMessageContaining("another history");
    }

    @Test
    void damageOfAnyRecordByteIsReported() {
        venue.tradeOrderChain();
        Trail indexed = openIndex(FIRST_DAY, true);
        String name = indexDisk.list("trail-1-" + FIRST_DAY + ".part").get(0);
        for (int offset = 0; offset < 200; offset++) {
            invertByte(name, offset);
            assertThatThrownBy(() -> indexed.readRecords(TrailFilter.ALL, record -> {}))
                    .hasMessageContaining(name + " is damaged");
            invertByte(name, offset);
        }
    }

    private void tradeFurtherOrders() {
        LongStream.range(10, 310).forEach(id -> journal.addNewOrder(id, 1));
        journal.startEpoch();
        journal.addCommand(new Command.Halt(HaltTarget.ofSymbol(JournalScript.SYMBOL)), "pending news");
        journal.addNewOrder(400, 1);
        journal.addCommand(new Command.Resume(HaltTarget.ofSymbol(JournalScript.SYMBOL)));
    }

    private void invertByte(String name, int offset) {
        try (DiskFile file = indexDisk.open(name, OpenMode.WRITE)) {
            ByteBuffer buffer = ByteBuffer.allocate(1);
            file.read(offset, buffer);
            file.write(offset, buffer.put(0, (byte) ~buffer.get(0)).clear());
        }
    }

    private String assertEqualExports(int day, TrailFilter filter) {
        String expected = JournalScript.exportTrails(
                ReplayedTrail.ofJournals(journal.writeJournal(), JournalScript.createOptions(day, null)), filter);
        assertThat(JournalScript.exportTrails(List.of(openIndex(day, true)), filter))
                .isEqualTo(expected);
        return expected;
    }

    private static String describeHistories(Trail trail, long clientOrderId) {
        return trail.findHistories(1, clientOrderId).stream()
                .flatMap(history -> Stream.concat(
                        history.records().stream()
                                .map(record -> record.journalIndex + " " + record.type + " " + record.detail),
                        history.decisions().stream().map(decision -> decision.before() + " " + decision.after())))
                .collect(Collectors.joining("\n"));
    }

    private Trail openIndex(int day, boolean isUpdated) {
        return openIndex(journal.writeJournal().get(0), day, isUpdated);
    }

    private Trail openIndex(GroupJournal written, int day, boolean isUpdated) {
        ReplayOptions.ProgressListener progress = new ReplayOptions.ProgressListener() {
            @Override
            public void onProgress(GroupJournal source, long index) {}

            @Override
            public void onUnindexedEntries(GroupJournal source, long lastIndex) {
                unindexedReports.add(lastIndex);
            }
        };
        return IndexedTrail.open(
                written,
                new ReplayOptions(day, new MemoryDisk(), null, EventStoreOptions.small(), progress),
                new IndexedTrail.Options(indexDisk, isUpdated, PART_RECORD_COUNT));
    }
}
