package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.ProgressFlag;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private static final Duration TIMEOUT = Duration.ofMillis(50);

    @Test
    void stalledPrimaryIsKilledAndStalledStandbyIsNot() throws IOException, InterruptedException {
        Process standby = new ProcessBuilder("sleep", "60").start();
        Process primary = new ProcessBuilder("sleep", "60").start();
        List<Watchdog> watchdogs = List.of(watchStalledProcess(standby, false), watchStalledProcess(primary, true));
        try {
            assertThat(primary.waitFor(30, TimeUnit.SECONDS)).isTrue();
            assertThat(standby.waitFor(4 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                    .isFalse();
        } finally {
            watchdogs.forEach(Watchdog::close);
            standby.destroyForcibly();
            primary.destroyForcibly();
        }
    }

    private static Watchdog watchStalledProcess(Process process, boolean isPrimary) {
        ProgressFlag progress = new ProgressFlag();
        progress.recordProgress();
        return new Watchdog(process.pid(), TIMEOUT, progress, () -> isPrimary);
    }
}
