package com.rakestone.gateway.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.gateway.pipeline.StageChannels;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StageFaultsTest {
    private final StageChannels channels = StageChannels.create(1, 1, 1 << 16, 1 << 12, (stage, index) -> () -> {});
    private final StageFaults faults = new StageFaults(channels, TimeUnit.SECONDS.toNanos(1));
    private final Set<ProgressFlag> runningStages = new HashSet<>(List.of(
            channels.admin().progress,
            channels.admin().acceptorProgress,
            channels.history().alarmProgress,
            channels.history().storageProgress,
            channels.history().archiveProgress));

    @Test
    void refusedCertificateAndFailingAdminPortBlockCommands() {
        channels.admin().isCertificateRefused = () -> true;
        assertThat(runTicks(1).effect()).isEqualTo(StageFaults.Effect.BLOCKS_COMMANDS);

        channels.admin().isCertificateRefused = () -> false;
        assertThat(runTicks(1)).isNull();
        assertThat(channels.sequencer().stageAlarms).isEmpty();

        channels.admin().isAdminAcceptFailing = () -> true;
        assertThat(runTicks(1).effect()).isEqualTo(StageFaults.Effect.BLOCKS_COMMANDS);
    }

    @Test
    void stalledArchiveIsAnAlarmAndStalledStorageAnImpairment() {
        runningStages.remove(channels.history().archiveProgress);
        assertThat(runTicks(5)).isNull();
        assertThat(runTicks(1).effect()).isEqualTo(StageFaults.Effect.ALARM_ONLY);

        runningStages.remove(channels.history().storageProgress);
        assertThat(runTicks(6).effect()).isEqualTo(StageFaults.Effect.IMPAIRS);
        assertThat(channels.sequencer().stageAlarms).hasSize(2);
    }

    private StageFaults.Fault runTicks(int tickCount) {
        StageFaults.Fault fault = null;
        for (int tick = 0; tick < tickCount; tick++) {
            runningStages.forEach(ProgressFlag::recordProgress);
            fault = faults.update();
        }
        return fault;
    }
}
