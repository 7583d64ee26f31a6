package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.legacy.v4.GoldenJournal;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the live engine reads the journals and snapshots of version 5, and gives the recorded results. */
class LiveGoldenJournalTest {
    static List<String> listNames() throws IOException, URISyntaxException {
        try (Stream<Path> files = Files.list(
                Path.of(LiveGoldenJournalTest.class.getResource("/golden/v5").toURI()))) {
            return files.map(file -> "v5/" + file.getFileName().toString().replace(".txt.gz", ""))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listNames")
    void replayFromStartAndFromEachSnapshotGivesRecordedOutputsAndState(String name) throws IOException {
        GoldenJournal journal = GoldenJournal.readResource(name);
        GoldenReplay fromStart = new GoldenReplay(name);
        List<GoldenReplay> replays = new ArrayList<>(List.of(fromStart));

        for (Step step : journal.steps()) {
            replays.forEach(replay -> GoldenReplay.assertLines(step, replay.applyStep(step), step.lines(), name));
            byte[] snapshot = journal.snapshotsByIndex().get(step.index());
            if (snapshot != null) {
                GoldenReplay restored = fromStart.startReplica(snapshot);
                restored.transcript.skipMessagesOf(fromStart.transcript);
                restored.transcript.drainLines(restored.engine.getLiveEngine());
                replays.add(restored);
                assertThat(replays)
                        .as("digests at index %d", step.index())
                        .map(replay -> replay.engine.getDigest())
                        .containsOnly(restored.engine.getDigest());
            }
        }

        assertThat(journal.snapshotsByIndex())
                .containsKey((long) journal.steps().size());
    }
}
