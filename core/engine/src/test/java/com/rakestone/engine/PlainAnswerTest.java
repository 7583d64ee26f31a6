package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.upgrade.Conversions;
import com.rakestone.legacy.v4.GoldenJournal;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.protocol.AnswerRunWriter;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.InboundReportEntryDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Only a record of a run can take the plain path, and the journals of version 4 have an entry for each report. */
class PlainAnswerTest {
    private static final AtomicLong RUN_COUNT = new AtomicLong();

    /** Some journals have a venue whose reports no run can hold. */
    @AfterAll
    static void checkRunCount() {
        assertThat(RUN_COUNT).hasValueGreaterThan(1000);
    }

    @ParameterizedTest
    @MethodSource("listFixJournalNames")
    void bothPathsGiveEqualOutputsInRareCases(String name) throws IOException {
        GoldenReplay frozen = new GoldenReplay(name);
        List<GoldenReplay> replays = new ArrayList<>();

        for (Step step : GoldenJournal.readResource(name).steps()) {
            if (replays.isEmpty()) {
                frozen.applyStep(step);
                if (frozen.engine.getActiveVersion() == Versions.V4) {
                    replays.addAll(List.of(convertState(frozen), convertState(frozen)));
                }
            } else {
                assertThat(replays.get(0).applyStep(convertToRun(step)))
                        .as("outputs at index %d", step.index())
                        .isEqualTo(replays.get(1).applyStep(step));
                assertThat(describeState(replays.get(0).engine.getLiveEngine()))
                        .as("state at index %d", step.index())
                        .isEqualTo(describeState(replays.get(1).engine.getLiveEngine()));
            }
        }
    }

    static Stream<String> listFixJournalNames() throws IOException {
        return GoldenJournal.listNamesOfVersion(Versions.V4).filter(name -> name.contains("fix"));
    }

    /** The digests differ, because only the general path stores the rows of an implied request. */
    private static List<Object> describeState(Engine engine) {
        EngineSummary summary = engine.getSummary();
        return List.of(
                summary.openOrderCount(),
                summary.counters(),
                summary.sessions(),
                summary.halts(),
                summary.alarms(),
                engine.getNextTimerNs(),
                engine.getExposures().stream()
                        .map(exposure -> engine.getExposure(exposure.account()))
                        .toList());
    }

    private Step convertToRun(Step step) {
        int type = Frame.getType(step.frame(), 0);
        if (type != InboundReportEntryDecoder.TEMPLATE_ID) {
            return step;
        }
        InboundMessage message = new InboundMessage();
        int sessionId = new InboundMessageCodec()
                .decodeBody(type, new UnsafeBuffer(step.frame()), Frame.HEADER_LENGTH, message);
        if (!AnswerRunWriter.isEncodable(message)) {
            return step;
        }
        RUN_COUNT.incrementAndGet();
        byte[] frame = SequencedLink.encodeEntry(sessionId, message);
        return new Step(step.epoch(), step.index(), step.journalTimeNs(), step.wallClockNs(), frame, step.lines());
    }

    private static GoldenReplay convertState(GoldenReplay frozen) throws IOException {
        GoldenReplay replay = frozen.startReplica(frozen.takeSnapshot());
        Conversions.convertState(replay.engine);
        return replay;
    }
}
