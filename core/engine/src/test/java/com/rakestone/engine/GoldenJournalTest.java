package com.rakestone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.EngineFixture.JournalEntry;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.table.SnapshotValues;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays journals that a release recorded with tools/golden/write-journals. A failure means that this build changes
 * what a stored entry does: make the change depend on the active version. The files must never be recorded again.
 */
class GoldenJournalTest {
    private record Step(JournalEntry entry, List<String> expectedLines) {}

    private record Replay(Engine engine, MemoryHistory history, Transcript transcript) {
        static Replay create(String name, MemoryHistory history) {
            Transcript transcript = new Transcript(name);
            return new Replay(new Engine(Capacities.MINIMAL, history, transcript), history, transcript);
        }

        void applyStep(Step step) {
            step.entry().applyAsBatch(engine);
            List<String> expected = step.expectedLines();
            List<String> actual = transcript.drainLines(engine);
            if (actual.size() != expected.size()
                    || !IntStream.range(0, actual.size())
                            .allMatch(index -> containsWords(actual.get(index), expected.get(index)))) {
                assertThat(actual)
                        .as(
                                "index %d: %s",
                                step.entry().index(),
                                EntryFormatter.formatEntry(step.entry().frame(), 0))
                        .isEqualTo(expected);
            }
        }
    }

    private final List<Step> steps = new ArrayList<>();
    private final Map<Long, byte[]> snapshotsByIndex = new HashMap<>();

    @ParameterizedTest
    @MethodSource("listFileNames")
    void replayFromStartAndFromEachSnapshotGivesRecordedOutputsAndState(String name) throws IOException {
        readFile(name);
        Replay fromStart = Replay.create(name, new MemoryHistory());
        List<Replay> replays = new ArrayList<>(List.of(fromStart));
        for (Step step : steps) {
            replays.forEach(replay -> replay.applyStep(step));
            byte[] snapshot = snapshotsByIndex.get(step.entry().index());
            if (snapshot != null) {
                replays.add(loadEqualState(name, snapshot, fromStart));
            }
        }

        JournalEntry activation = createActivation(steps.get(steps.size() - 1).entry());
        replays.forEach(replay -> activation.applyAsBatch(replay.engine()));

        assertThat(replays)
                .hasSizeGreaterThan(1)
                .map(replay -> replay.engine().getDigest())
                .containsOnly(fromStart.engine().getDigest());
    }

    static Stream<String> listFileNames() {
        return Stream.concat(
                Stream.of("v1/", "v2/", "v3/")
                        .flatMap(version -> Stream.of(
                                        "shared-1",
                                        "shared-2",
                                        "per-venue-1",
                                        "per-venue-2",
                                        "many-orders",
                                        "many-symbols")
                                .map(version::concat)),
                IntStream.rangeClosed(1, 6).mapToObj(seed -> "v3/fix-" + seed));
    }

    private static Replay loadEqualState(String name, byte[] snapshot, Replay fromStart) throws IOException {
        Replay restored = Replay.create(name, fromStart.history().copy());
        restored.engine().loadSnapshot(new ByteArrayInputStream(snapshot));
        restored.transcript().drainLines(restored.engine());
        assertThat(SnapshotValues.listDifferences(snapshot, Snapshots.takeSnapshot(fromStart.engine())))
                .as("state at index %d", fromStart.engine().getAppliedIndex())
                .isEmpty();
        return restored;
    }

    private static JournalEntry createActivation(JournalEntry last) {
        byte[] frame = StagedRows.toFrame(new VersionEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[VersionEntryEncoder.BLOCK_LENGTH]), 0)
                .version(Versions.SUPPORTED.max()));
        return new JournalEntry(
                last.epoch(), last.index() + 1, last.journalTimeNs(), last.wallClockNs(), new UnsafeBuffer(frame));
    }

    /** A later build may add fields to a result, and append bytes to a message. */
    private static boolean containsWords(String actualLine, String expectedLine) {
        return actualLine.equals(expectedLine)
                || Stream.of(expectedLine.split(" ", -1))
                        .map(word -> word.startsWith(Transcript.BYTES_PREFIX) ? " " + word : " " + word + " ")
                        .allMatch((" " + actualLine + " ")::contains);
    }

    private void readFile(String name) throws IOException {
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream("/golden/" + name + ".txt.gz"))) {
            new String(input.readAllBytes(), UTF_8).lines().forEach(this::parseLine);
        }
    }

    private void parseLine(String line) {
        String[] words = line.split(" ", -1);
        switch (words[0]) {
            case "entry" ->
                steps.add(new Step(
                        new JournalEntry(
                                Long.parseLong(words[1]),
                                steps.size() + 1L,
                                Long.parseLong(words[2]),
                                Long.parseLong(words[3]),
                                new UnsafeBuffer(HexFormat.of().parseHex(words[4]))),
                        new ArrayList<>()));
            case "snapshot" ->
                snapshotsByIndex.put(Long.parseLong(words[1]), HexFormat.of().parseHex(words[2]));
            default -> steps.get(steps.size() - 1).expectedLines().add(line);
        }
    }
}
