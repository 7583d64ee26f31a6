package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.upgrade.Conversions;
import com.rakestone.legacy.v4.GoldenJournal;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.protocol.Versions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An engine with a report observer books every FIX report by the general path, as an audit does. */
class PlainAnswerTest {
    private final AtomicLong observedCount = new AtomicLong();

    @ParameterizedTest
    @MethodSource("listFixJournalNames")
    void bothPathsGiveEqualStatesInRareCases(String name) throws IOException {
        GoldenReplay frozen = new GoldenReplay(name);
        List<GoldenReplay> replays = new ArrayList<>();

        for (Step step : GoldenJournal.readResource(name).steps()) {
            if (replays.isEmpty()) {
                frozen.applyStep(step);
                if (frozen.engine.getActiveVersion() == Versions.V4) {
                    replays.addAll(List.of(convertState(frozen), convertState(frozen)));
                    replays.get(1).engine.setReportObserver(report -> observedCount.incrementAndGet());
                }
            } else {
                assertThat(replays.get(0).applyStep(step))
                        .isEqualTo(replays.get(1).applyStep(step));
                assertThat(replays.get(0).engine.getDigest())
                        .as("digest at index %d", step.index())
                        .isEqualTo(replays.get(1).engine.getDigest());
            }
        }

        assertThat(observedCount).hasPositiveValue();
    }

    static Stream<String> listFixJournalNames() throws IOException {
        return GoldenJournal.listNamesOfVersion(Versions.V4).filter(name -> name.contains("fix"));
    }

    private static GoldenReplay convertState(GoldenReplay frozen) throws IOException {
        GoldenReplay replay = frozen.startReplica(frozen.takeSnapshot());
        Conversions.convertState(replay.engine);
        return replay;
    }
}
