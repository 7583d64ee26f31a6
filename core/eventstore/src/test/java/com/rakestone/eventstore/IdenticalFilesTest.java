package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.snapshot.DerivedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Two replicas store the same events, but take snapshots and restart at different ones. */
class IdenticalFilesTest {
    private static final int EVENT_COUNT = 20_000;

    private final StoreFixture first = createReplica(1);
    private final StoreFixture second = createReplica(2);

    @Test
    void eventFilesAreIdentical() {
        assertThat(readFiles(first, "events-")).isNotEmpty().isEqualTo(readFiles(second, "events-"));
    }

    @Test
    void runsOfCompleteRangesAreIdentical() {
        List<ByteBuffer> runs = readFiles(first, "ids-");
        int totalLength = sumLengths(runs);

        runs.removeAll(readFiles(second, "ids-"));

        assertThat(runs).hasSizeLessThan(MergePolicy.FAN_IN);
        assertThat(sumLengths(runs)).isLessThan(totalLength / 20);
    }

    private static StoreFixture createReplica(long seed) {
        StoreFixture fixture = new StoreFixture(seed);
        SplittableRandom eventRandom = new SplittableRandom(0);
        for (int i = 0; i < EVENT_COUNT; i++) {
            fixture.model.appendRandomEvent(fixture.store, eventRandom);
            fixture.runAgentStep();
            if (fixture.random.nextInt(200) == 0) {
                StoreFixture.SavedSnapshot snapshot = fixture.takeSnapshot();
                fixture.store.close();
                fixture.restoreSnapshot(snapshot);
            }
        }
        fixture.runAgentUntilIdle();
        return fixture;
    }

    private static List<ByteBuffer> readFiles(StoreFixture fixture, String namePrefix) {
        List<ByteBuffer> contents = new ArrayList<>();
        for (DerivedFile file : fixture.takeSnapshot().files()) {
            if (file.name().startsWith(namePrefix)) {
                ByteBuffer bytes = ByteBuffer.allocate((int) file.length());
                try (DiskFile handle = fixture.disk.open(file.name(), OpenMode.READ)) {
                    handle.read(0, bytes);
                }
                contents.add(bytes.flip());
            }
        }
        return contents;
    }

    private static int sumLengths(List<ByteBuffer> contents) {
        return contents.stream().mapToInt(ByteBuffer::remaining).sum();
    }
}
