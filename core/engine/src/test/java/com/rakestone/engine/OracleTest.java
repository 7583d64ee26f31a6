package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.upgrade.Conversions;
import com.rakestone.legacy.v4.GoldenJournal;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.protocol.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Requires of the live engine every event, command result, alarm, logon, venue request and allocation message that
 * version 4 gave for the same entries, apart from the {@link IntendedChanges}. The live engine starts from converted
 * states all over each journal.
 *
 * <p>-Doracle.directory replaces the golden journals with those that tools/golden/write-journals has written there.
 */
class OracleTest {
    private static final String DIRECTORY = System.getProperty("oracle.directory");

    /** Beside the recorded snapshots and the first state of version 4, whose replay runs to the journal's end. */
    private static final int CONVERSION_COUNT = Integer.getInteger("oracle.conversions", 20);

    private static final int ENTRIES_PER_CONVERSION = 300;

    /** An intended change that excuses more would leave too little of a journal checked. */
    private static final int MAX_DIVERGENCE_PERCENT = 10;

    private record LiveReplay(GoldenReplay replay, long conversionIndex, long lastIndex) {}

    private GoldenReplay frozen;
    private List<LiveReplay> liveReplays = new ArrayList<>();
    private int divergenceCount;

    @ParameterizedTest
    @MethodSource("listJournalNames")
    void liveEngineGivesOutputsOfVersion4FromEveryConvertedState(String name) throws IOException {
        GoldenJournal journal = DIRECTORY == null
                ? GoldenJournal.readResource(name)
                : GoldenJournal.readStream(name, Files.newInputStream(Path.of(DIRECTORY, name)));
        int entryCount = journal.steps().size();
        frozen = new GoldenReplay(name);

        for (Step step : journal.steps()) {
            List<Long> doubtfulPositions = listDoubtfulPositions();
            frozen.applyStep(step);
            compareStep(step, !doubtfulPositions.equals(listDoubtfulPositions()));
            if (frozen.engine.getActiveVersion() != Versions.V4) {
                continue;
            }
            byte[] snapshot = journal.snapshotsByIndex().get(step.index());
            if (liveReplays.isEmpty()) {
                liveReplays.add(convertSnapshot(frozen.takeSnapshot(), entryCount));
            } else if (snapshot != null || step.index() % (entryCount / CONVERSION_COUNT + 1) == 0) {
                liveReplays.add(convertSnapshot(
                        snapshot != null ? snapshot : frozen.takeSnapshot(), step.index() + ENTRIES_PER_CONVERSION));
            }
        }

        assertThat(liveReplays).isNotEmpty();
        assertThat(divergenceCount).isLessThanOrEqualTo(entryCount * MAX_DIVERGENCE_PERCENT / 100);
    }

    static Stream<String> listJournalNames() throws IOException {
        if (DIRECTORY == null) {
            return GoldenJournal.listNamesOfVersion(Versions.V4);
        }
        try (Stream<Path> paths = Files.list(Path.of(DIRECTORY))) {
            return paths
                    .map(path -> path.getFileName().toString())
                    .filter(name -> name.endsWith(".txt.gz"))
                    .sorted()
                    .toList()
                    .stream();
        }
    }

    private List<Long> listDoubtfulPositions() {
        return liveReplays.isEmpty() ? List.of() : Conversions.listFrozenValues(frozen.engine, "doubtful_positions");
    }

    private void compareStep(Step step, boolean changesDoubt) throws IOException {
        List<String> expected = IntendedChanges.rewriteLines(step.lines());
        List<LiveReplay> continuedReplays = new ArrayList<>();
        long divergedLastIndex = 0;
        for (LiveReplay live : liveReplays) {
            List<String> actual = live.replay().applyStep(step);
            if (IntendedChanges.isDivergence(step, actual, live.replay().engine.getLiveEngine())
                    || IntendedChanges.isChangeOfReservation(
                            step, actual, live.replay().engine.getLiveEngine(), changesDoubt)) {
                divergedLastIndex = Math.max(divergedLastIndex, live.lastIndex());
                continue;
            }
            GoldenReplay.assertLines(step, actual, expected, "converted at index " + live.conversionIndex());
            if (live.lastIndex() >= step.index()) {
                continuedReplays.add(live);
            }
        }
        if (divergedLastIndex != 0) {
            divergenceCount++;
            continuedReplays.add(convertSnapshot(frozen.takeSnapshot(), divergedLastIndex));
        }
        liveReplays = continuedReplays;
    }

    private LiveReplay convertSnapshot(byte[] snapshot, long lastIndex) throws IOException {
        GoldenReplay replay = frozen.startReplica(snapshot);
        Conversions.convertState(replay.engine);
        liveReplays.stream()
                .findFirst()
                .ifPresent(earlier -> replay.transcript.skipMessagesOf(earlier.replay().transcript));
        // The requests that are already queued were recorded with earlier entries.
        replay.transcript.drainLines(replay.engine.getLiveEngine());
        return new LiveReplay(replay, replay.engine.getAppliedIndex(), lastIndex);
    }
}
