package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.eventstore.StoreFixture.SavedSnapshot;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.snapshot.DerivedFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventStoreCorruptionTest {
    private final StoreFixture fixture = new StoreFixture(1);
    private SavedSnapshot snapshot;

    @BeforeEach
    void takeSnapshot() {
        fixture.appendEvents(500);
        snapshot = fixture.takeSnapshot();
        assertThat(snapshot.files())
                .anyMatch(file -> file.name().endsWith(".log"))
                .anyMatch(file -> file.name().endsWith(".run"));
    }

    /** A bit flips in an event or index file. Every answer is right until a read reaches the bit, and that read throws. */
    @Test
    void flippedBitIsNeverServed() {
        for (int trial = 0; trial < 200; trial++) {
            DerivedFile file = snapshot.files().get(trial % snapshot.files().size());
            long fileOffset = fixture.random.nextLong(file.length());
            fixture.disk.flipBit(file.name(), fileOffset, trial % Byte.SIZE);
            fixture.restoreSnapshot(snapshot);

            assertDetected(file, () -> {
                fixture.model.assertMatches(fixture.store);
                fixture.runAgentUntilIdle();
            });

            fixture.disk.flipBit(file.name(), fileOffset, trial % Byte.SIZE);
        }
    }

    @Test
    void anotherGroupsPagesAndFiltersAreNeverServed() {
        fixture.groupId++;
        fixture.restoreSnapshot(snapshot);

        assertThatThrownBy(() -> fixture.model.assertMatches(fixture.store))
                .hasMessageContainingAll(".log", "another group");
        assertThatThrownBy(fixture::runAgentUntilIdle).hasMessageContainingAll(".run", "another group");
    }

    @Test
    void verifierCoversEveryByte() {
        EventStoreVerifier verifier = new EventStoreVerifier(fixture.disk, EventStoreOptions.small());
        for (DerivedFile file : snapshot.files()) {
            verifier.verifyFile(file);
            for (int fileOffset = 0; fileOffset < file.length(); fileOffset++) {
                fixture.disk.flipBit(file.name(), fileOffset, fileOffset % 7);
                assertDetected(file, () -> verifier.verifyFile(file));
                fixture.disk.flipBit(file.name(), fileOffset, fileOffset % 7);
            }
        }
    }

    @Test
    void shortOrMissingFileFailsTheOpen() {
        MemoryDisk intactDisk = fixture.disk.copy();
        for (DerivedFile file : snapshot.files()) {
            fixture.disk.rollBackTo(intactDisk);
            fixture.disk.open(file.name(), OpenMode.WRITE).truncate(file.length() - 1);
            assertDetected(file, () -> fixture.restoreSnapshot(snapshot));
            fixture.disk.delete(file.name());
            assertDetected(file, () -> fixture.restoreSnapshot(snapshot));
        }
    }

    private static void assertDetected(DerivedFile file, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOf(EventStoreCorruptedException.class)
                .hasMessageContaining(file.name());
    }
}
