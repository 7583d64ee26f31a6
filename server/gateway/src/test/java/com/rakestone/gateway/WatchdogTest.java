package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.PeerStatus;
import com.rakestone.replication.ReplicaStatus;
import com.rakestone.storage.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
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

    @Test
    void runnablePrimaryIsKilledOnlyOnceItIsStopped() throws IOException, InterruptedException {
        Process primary = new ProcessBuilder("sh", "-c", "echo; while :; do :; done").start();
        primary.getInputStream().read();
        Watchdog watchdog = watchStalledProcess(primary, true);
        try {
            assertThat(primary.waitFor(8 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                    .isFalse();
            new ProcessBuilder("sh", "-c", "kill -STOP " + primary.pid())
                    .start()
                    .waitFor();
            assertThat(primary.waitFor(30, TimeUnit.SECONDS)).isTrue();
        } finally {
            watchdog.close();
            primary.destroyForcibly();
        }
    }

    @Test
    void processOneIsRefused() {
        assertThatThrownBy(() -> new Watchdog(1, TIMEOUT, false, new ProgressFlag(), () -> false))
                .hasMessageContaining("cannot kill process 1");
    }

    @Test
    void primaryIsReplaceableOnlyWithBothStandbys() {
        AtomicLong timeNs = new AtomicLong();
        AtomicReference<ReplicaRole> peerRole = new AtomicReference<>(ReplicaRole.STANDBY);
        ReplaceablePrimary condition = new ReplaceablePrimary(
                () -> true, () -> CompletableFuture.completedFuture(createStatus(peerRole.get())), timeNs::get);
        assertThat(condition.getAsBoolean()).isTrue();

        peerRole.set(ReplicaRole.RECOVERING);
        timeNs.set(TimeUnit.SECONDS.toNanos(1));

        assertThat(condition.getAsBoolean()).isFalse();
    }

    private static ReplicaStatus createStatus(ReplicaRole peerRole) {
        LogPosition position = new LogPosition(1, 1);
        List<PeerStatus> peers = Stream.of(ReplicaRole.STANDBY, peerRole)
                .map(role -> new PeerStatus(1, 1, role, null, position, 0, 0, false, ""))
                .toList();
        return new ReplicaStatus(0, 1, ReplicaRole.PRIMARY, 1, 0, 3, position, 1, 1, 1, 0, true, false, "", peers);
    }

    private static Watchdog watchStalledProcess(Process process, boolean isPrimary) {
        ProgressFlag progress = new ProgressFlag();
        progress.recordProgress();
        return new Watchdog(process.pid(), TIMEOUT, false, progress, () -> isPrimary);
    }
}
