package com.rakestone.peer.floor;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.peer.floor.StageAnalysis.StageSummary;
import com.rakestone.peer.harness.CpuPlan;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Threading;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageAnalysisTest {
    private static final int SAMPLE_COUNT = 100;
    private static final int SLOW_SAMPLE_INDEX = 40;
    private static final LoadSettings LOAD = new LoadSettings(
            LoadSettings.Durability.DISK,
            SAMPLE_COUNT * StageTimestamps.MESSAGES_PER_SAMPLE,
            0,
            1,
            new CpuPlan(Threading.SHARED, Map.of(), List.of()));

    @TempDir
    Path directory;

    @Test
    void tailIsAttributedToTheDelayedStageOfTheSecondDurableReplica() {
        writeTimes(Stage.CLIENT_SEND, 0, 1, 1);
        writeTimes(Stage.PRIMARY_READ, 0, 10, 10);
        writeTimes(Stage.SYNC_START, 0, 11, 11);
        writeTimes(Stage.SYNC_END, 0, 200, 200);
        writeTimes(Stage.STANDBY_READ, 1, 15, 15);
        writeTimes(Stage.SYNC_START, 1, 16, 16);
        writeTimes(Stage.SYNC_END, 1, 900, 5_000);
        writeTimes(Stage.STANDBY_READ, 2, 20, 120);
        writeTimes(Stage.SYNC_START, 2, 22, 122);
        writeTimes(Stage.SYNC_END, 2, 322, 422);
        writeTimes(Stage.COMMIT, 0, 330, 430);
        writeTimes(Stage.VENUE_READ, 0, 337, 437);

        List<StageSummary> stages = new StageAnalysis(LOAD, directory, 0).summarizeStages();

        assertThat(stages).extracting(StageSummary::tailMeanUs).containsExactly(1.0, 9.0, 110.0, 2.0, 300.0, 8.0, 7.0);
        assertThat(stages)
                .filteredOn(stage -> stage.tailShare() > 0)
                .extracting(StageSummary::stage)
                .containsExactly(Stage.STANDBY_READ);
    }

    private void writeTimes(Stage stage, int replicaIndex, long normalOffsetUs, long slowOffsetUs) {
        StageTimestamps timestamps = StageTimestamps.create(directory, stage, replicaIndex, LOAD.countMessages());
        for (long index = 0; index < SAMPLE_COUNT; index++) {
            long offsetUs = index == SLOW_SAMPLE_INDEX ? slowOffsetUs : normalOffsetUs;
            timestamps.appendTime(LOAD.toSendOffsetNs(index * StageTimestamps.MESSAGES_PER_SAMPLE) + offsetUs * 1_000);
        }
    }
}
