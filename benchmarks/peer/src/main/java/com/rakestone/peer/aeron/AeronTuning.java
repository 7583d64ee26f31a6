package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.LoadSettings;
import io.aeron.driver.ThreadingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Aeron's settings for a run.
 *
 * @param heartbeatTimeoutMs 0 keeps Aeron's own timeouts
 * @param termLengthMib 0 selects long terms, which suit throughput; short ones are mapped faster after an election
 */
public record AeronTuning(
        int heartbeatTimeoutMs,
        int termLengthMib,
        boolean purgeSegments,
        boolean sparseTerms,
        ThreadingMode driverThreading,
        List<String> extraJvmOptions) {
    List<String> toJvmOptions(LoadSettings.Durability durability, Path hostsFile, List<String> processOptions) {
        int syncLevel = durability == LoadSettings.Durability.DISK ? 1 : 0;
        List<String> options = new ArrayList<>(List.of(
                "-Djdk.net.hosts.file=" + hostsFile,
                "-Daeron.term.buffer.sparse.file=" + sparseTerms,
                "-Daeron.pre.touch.mapped.memory=" + !sparseTerms,
                "-Daeron.term.buffer.length=" + (termLengthMib == 0 ? 16 : termLengthMib) + "m",
                "-Daeron.mtu.length=8k",
                "-Daeron.socket.so_sndbuf=4m",
                "-Daeron.socket.so_rcvbuf=4m",
                "-Daeron.rcv.initial.window.length=2m",
                "-Daeron.nak.multicast.max.backoff=500us",
                "-Daeron.nak.multicast.group.size=2",
                "-Daeron.retransmit.unicast.linger=2ms",
                "-Daeron.driver.async.executor.threads=0",
                "-Daeron.archive.segment.file.length=64m",
                "-Daeron.archive.file.sync.level=" + syncLevel,
                "-Daeron.archive.catalog.file.sync.level=" + syncLevel));
        if (heartbeatTimeoutMs > 0) {
            long intervalUs = TimeUnit.MILLISECONDS.toMicros(heartbeatTimeoutMs) / 10;
            options.addAll(List.of(
                    "-Daeron.cluster.leader.heartbeat.timeout=" + heartbeatTimeoutMs + "ms",
                    "-Daeron.cluster.leader.heartbeat.interval=" + intervalUs + "us",
                    "-Daeron.cluster.election.timeout=" + heartbeatTimeoutMs + "ms",
                    "-Daeron.cluster.election.status.interval=" + intervalUs + "us",
                    "-Daeron.timer.interval=10ms",
                    "-Daeron.rcv.status.message.timeout=10ms",
                    "-Daeron.client.idle.sleep.duration=1ms"));
        }
        options.addAll(processOptions);
        options.addAll(extraJvmOptions);
        return options;
    }

    /** Under the default flow control the slower follower can fall out of a short term, so short terms use {@code fc=min}. */
    String formatLogParameters() {
        return termLengthMib == 0 ? "term-length=64m" : "term-length=" + termLengthMib + "m|fc=min";
    }
}
