package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.legacy.v4.GoldenJournal;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.legacy.v4.OutputLines;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The switch from the frozen engine to the live one, on the journals of every release. */
class ActivationTest {
    private static final Set<String> FORWARDED_KINDS = Set.of("event", "alarm", "result");
    private static final byte[] EPOCH_STARTED = new byte[Frame.HEADER_LENGTH];

    @ParameterizedTest
    @MethodSource("com.rakestone.legacy.v4.GoldenJournal#listNames")
    void replicasFromJournalAndFromSnapshotsConvertToEqualState(String name) throws IOException {
        GoldenJournal journal = GoldenJournal.readResource(name);
        GoldenReplay fromStart = new GoldenReplay(name);
        long digest = 0;

        for (Step step : journal.steps()) {
            GoldenReplay.assertLines(
                    step, fromStart.applyStep(step), OutputLines.selectKinds(step.lines(), FORWARDED_KINDS), "frozen");
            byte[] snapshot = journal.snapshotsByIndex().get(step.index());
            if (snapshot != null) {
                digest = activateVersion5(fromStart.startReplica(snapshot), step);
            }
        }

        assertThat(activateVersion5(
                        fromStart, journal.steps().get(journal.steps().size() - 1)))
                .isEqualTo(digest);
    }

    @Test
    void entriesAfterActivationInSameBatchReachLiveEngine() {
        GoldenReplay replay = new GoldenReplay("");

        replay.applyStep(createBatch(EPOCH_STARTED, createActivation(Versions.V5), createActivation(Versions.V5)));

        assertThat(replay.engine.getLiveEngine().getAppliedIndex()).isEqualTo(3);
        assertThat(replay.transcript.snapshotRequestCount).isZero();
    }

    @Test
    void activationOfLaterVersionThanBuildSupportsStops() {
        Step batch = createBatch(EPOCH_STARTED, createActivation(Versions.SUPPORTED.max() + 1));

        assertThatThrownBy(() -> new GoldenReplay("").applyStep(batch))
                .isInstanceOf(UnsupportedJournalException.class)
                .hasMessageContaining("journal index 2");
    }

    /** Compares the state with that of a replica that stays on version 4, and returns its digest. */
    private static long activateVersion5(GoldenReplay replay, Step last) throws IOException {
        GoldenReplay reference = replay.startReplica(replay.takeSnapshot());
        int tradingDay = replay.engine.getTradingDay();

        List<String> lines = applyAndQuery(replay, last, Versions.V5);

        GoldenReplay.assertLines(
                last,
                OutputLines.selectKinds(lines, FORWARDED_KINDS),
                applyAndQuery(reference, last, Versions.V4),
                "activation");
        assertThat(replay.engine.getSummary())
                .usingRecursiveComparison()
                .ignoringFields("sessions.nextOutboundNumber", "sessions.nextInboundNumber", "digest", "alarms")
                .isEqualTo(reference.engine.getSummary());
        assertThat(replay.engine.getSummary().alarms())
                .filteredOn(alarm -> alarm.kind() != Alarm.Kind.LOW_CAPACITY)
                .map(ActivationTest::removeRestoreSteps)
                .isEqualTo(reference.engine.getSummary().alarms().stream()
                        .map(ActivationTest::removeRestoreSteps)
                        .toList());
        assertThat(reference.engine.isLive()).isFalse();
        assertThat(replay.transcript.referenceData.activeVersion()).isEqualTo(Versions.V5);
        assertThat(replay.transcript.snapshotRequestCount).isEqualTo(tradingDay == 0 ? 0 : 1);
        GoldenReplay restarted = replay.startReplica(replay.takeSnapshot());
        assertThat(restarted.engine.isLive()).isTrue();
        assertThat(restarted.engine.getDigest()).isEqualTo(replay.engine.getDigest());
        return replay.engine.getDigest();
    }

    /** Version 5 asks other steps of the operator. The generation and its index must be equal. */
    private static Alarm removeRestoreSteps(Alarm alarm) {
        return alarm.isUnconfirmedRestore()
                ? new Alarm(alarm.kind(), alarm.detail().replaceFirst("(from index \\d+).*", "$1"))
                : alarm;
    }

    /** Returns the lines of an activation and of a query of every account's exposure. */
    private static List<String> applyAndQuery(GoldenReplay replay, Step last, int version) {
        byte[] query = CommandEncoder.encodeFrames(1, "", "", new Command.QueryExposure("", true))
                .get(0);
        byte[] batch = createBatch(createActivation(version), query).frame();
        return replay.applyStep(
                new Step(last.epoch(), last.index() + 1, last.journalTimeNs(), last.wallClockNs(), batch, List.of()));
    }

    private static byte[] createActivation(int version) {
        return StagedRows.toFrame(new VersionEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[VersionEntryEncoder.BLOCK_LENGTH]), 0)
                .version(version));
    }

    private static Step createBatch(byte[]... frames) {
        ByteBuffer batch = ByteBuffer.allocate(
                List.of(frames).stream().mapToInt(frame -> frame.length).sum());
        List.of(frames).forEach(batch::put);
        return new Step(1, 1, 0, 0, batch.array(), List.of());
    }
}
