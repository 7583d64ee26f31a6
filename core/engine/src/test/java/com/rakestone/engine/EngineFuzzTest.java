package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.engine.api.Capacities;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The build runs these on seeded inputs. For coverage-guided fuzzing, set {@code JAZZER_FUZZ=1} and select one method
 * with {@code -Dtest}.
 */
class EngineFuzzTest {
    private static final int BLOCK_HEADER_LENGTH = 8;
    private static final byte[] VALID_SNAPSHOT = createSnapshot();

    static Stream<byte[]> createSeedInputs() {
        return IntStream.range(0, 40).mapToObj(seed -> {
            byte[] data = new byte[3 + seed * seed];
            new SplittableRandom(seed).nextBytes(data);
            return data;
        });
    }

    @MethodSource("createSeedInputs")
    @FuzzTest(maxDuration = "90s")
    void noEntryThrowsOrLeavesStateOutsideSnapshot(byte[] data) throws IOException {
        EntryMutator mutator = new EntryMutator(data);
        mutator.applyEntries();
        List<EngineFixture.JournalEntry> journal = mutator.fixture.journal;
        assertThat(EntryFormatter.formatEntry(journal.get(journal.size() - 1).frame(), 0))
                .hasLineCount(1);

        MemoryHistory history = new MemoryHistory();
        history.allowsReusedIds = true;
        Engine source = new Engine(Capacities.MINIMAL, history, new RecordingOutput());
        Engine restored = new Engine(Capacities.MINIMAL, history, new RecordingOutput());
        int snapshotIndex = journal.size() * 3 / 4;
        journal.subList(0, snapshotIndex).forEach(entry -> entry.applyTo(source));
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(source)));
        journal.subList(snapshotIndex, journal.size()).forEach(entry -> entry.applyAsBatch(restored));
        assertThat(restored.getSummary()).isEqualTo(mutator.fixture.engine.getSummary());
    }

    /** The checksum is recomputed after the mutation, so that the parser behind it is reached. */
    @MethodSource("createSeedInputs")
    @FuzzTest(maxDuration = "60s")
    void mutatedSnapshotLoadsOrLeavesEmptyState(byte[] data) {
        Engine engine = new Engine(Capacities.MINIMAL, new MemoryHistory(), new RecordingOutput());
        Throwable failure = catchThrowable(() -> engine.loadSnapshot(new ByteArrayInputStream(mutateRows(data))));
        if (failure != null) {
            assertThat(failure).isInstanceOf(IOException.class);
            assertThat(engine.getDigest()).isZero();
        }
    }

    /** Each three bytes of {@code data} overwrite one byte of the first block of rows. */
    private static byte[] mutateRows(byte[] data) {
        ByteBuffer snapshot = ByteBuffer.wrap(VALID_SNAPSHOT.clone()).order(ByteOrder.LITTLE_ENDIAN);
        int blockOffset = BLOCK_HEADER_LENGTH + snapshot.getInt(0);
        ByteBuffer payload = snapshot.slice(blockOffset + BLOCK_HEADER_LENGTH, snapshot.getInt(blockOffset));
        for (ByteBuffer input = ByteBuffer.wrap(data); input.remaining() >= 3; ) {
            payload.put(input.getChar() % payload.limit(), input.get());
        }
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return snapshot.putInt(blockOffset + Integer.BYTES, (int) checksum.getValue())
                .array();
    }

    private static byte[] createSnapshot() {
        RandomTrading trading = new RandomTrading(1);
        trading.runSteps(100);
        return Snapshots.takeSnapshot(trading.fixture.engine);
    }
}
