package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.eventstore.StoreFixture.SavedSnapshot;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.SimulatedCrashException;
import com.rakestone.storage.snapshot.DerivedFile;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class EventStoreSnapshotTest {
    /**
     * Snapshots are captured while events arrive, runs merge and days change. The power then fails at a random disk
     * operation. The store reopened from the latest or the previous snapshot holds exactly the captured events.
     */
    @RepeatedTest(20)
    void storeReopensAtTheCapturedPointAfterPowerLoss(RepetitionInfo repetition) {
        StoreFixture fixture = new StoreFixture(repetition.getCurrentRepetition());
        fixture.takeSnapshot();
        for (int round = 0; round < 8; round++) {
            fixture.disk.crashAtOperation(fixture.random.nextInt(1, 400));
            assertThatThrownBy(() -> takeSnapshotsUnderLoad(fixture)).isInstanceOf(SimulatedCrashException.class);
            fixture.disk.losePower(fixture.random);
            if (fixture.snapshots.size() > 1 && fixture.random.nextBoolean()) {
                fixture.snapshots.removeLast();
            }

            fixture.restoreSnapshot(fixture.snapshots.getLast());

            fixture.model.assertMatches(fixture.store);
        }
    }

    @Test
    void eventHashCoversEventsAndSurvivesSnapshot() {
        assertThat(Stream.of(98, 99).map(requestedAmount -> {
                    StoreFixture fixture = new StoreFixture(1);
                    Event denial = new Event().reset(EventType.DENIED, 1);
                    denial.sequence = 1;
                    denial.requestedAmount = requestedAmount;
                    fixture.store.append(1, denial, 1);
                    long expectedHash = fixture.store.getEventHash();
                    fixture.restoreSnapshot(fixture.takeSnapshot());
                    assertThat(fixture.store.getEventHash()).isEqualTo(expectedHash);
                    return expectedHash;
                }))
                .doesNotHaveDuplicates();
    }

    /** A wiped replica receives only a snapshot's state and listed bytes, and serves every event from sequence 1. */
    @Test
    void rebuiltStoreServesEveryEventAndRetry() {
        StoreFixture source = new StoreFixture(1);
        source.appendEvents(8_000);
        SavedSnapshot snapshot = source.takeSnapshot(() -> source.appendEvents(2_000));
        StoreFixture rebuilt = new StoreFixture(2);
        for (DerivedFile file : snapshot.files()) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.length());
            source.disk.open(file.name(), OpenMode.READ).read(0, bytes);
            rebuilt.disk.open(file.name(), OpenMode.WRITE).write(0, bytes.flip());
        }

        rebuilt.restoreSnapshot(snapshot);
        rebuilt.appendEvents(1_000);

        rebuilt.model.assertMatches(rebuilt.store);
    }

    @Test
    void emptyStoreDeletesTheFilesOfAnEarlierOne() {
        StoreFixture fixture = new StoreFixture(1);
        fixture.appendEvents(1_000);
        fixture.store.close();

        EventStore.openEmpty(fixture.createContext()).close();

        assertThat(fixture.disk.list("")).isEmpty();
    }

    @Test
    void stateOfAnotherVersionIsRefused() {
        byte[] state = {0, 0, 0, 9};

        assertThatThrownBy(() -> EventStore.open(new StoreFixture(1).createContext(), state))
                .hasMessage("Event store state has version=9, expected 4");
    }

    @Test
    void retainedDaySurvivesRestartUntilAnotherIsRetained() {
        StoreFixture fixture = new StoreFixture(1);
        fixture.appendEvents(3_000);
        HistoryModel firstDay = fixture.model;
        fixture.store.retainDay();
        fixture.startDay(firstDay.tradingDay + 1);
        fixture.startDay(firstDay.tradingDay + 2);
        fixture.appendEvents(3_000);

        fixture.restoreSnapshot(fixture.takeSnapshot());
        firstDay.assertEventsMatch(fixture.store);
        fixture.model.assertMatches(fixture.store);

        HistoryModel thirdDay = fixture.model;
        fixture.store.retainDay();
        fixture.startDay(firstDay.tradingDay + 3);
        fixture.runAgentUntilIdle();
        fixture.takeSnapshot();
        fixture.takeSnapshot();
        thirdDay.assertEventsMatch(fixture.store);
        assertThat(fixture.disk.list("events-")).doesNotContain("events-0000000000.log");
    }

    private static void takeSnapshotsUnderLoad(StoreFixture fixture) {
        while (true) {
            fixture.takeSnapshot(() -> {
                fixture.appendEvents(fixture.random.nextInt(300));
                if (fixture.random.nextInt(15) == 0) {
                    fixture.store.retainDay();
                    fixture.startDay(fixture.model.tradingDay + 1);
                    fixture.appendEvents(100);
                }
            });
        }
    }
}
