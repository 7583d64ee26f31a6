package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TcpNetwork;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import net.openhft.affinity.Affinity;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PinnedJournalAgentTest {
    private final BitSet allowedCpus = Affinity.getAffinity();

    @Test
    void writerRunsOnlyOnGivenCpu() throws Exception {
        int cpuIndex = allowedCpus.nextSetBit(0);

        assertThat(readWriterAffinity(cpuIndex, false).stream()).containsExactly(cpuIndex);
    }

    @Test
    void cpuOutsideProcessAffinityIsNotUsed() throws Exception {
        assertThat(readWriterAffinity(allowedCpus.nextClearBit(0), false)).isEqualTo(allowedCpus);
    }

    @Test
    void writerOfLaggingReplicaIsNotPinned() throws Exception {
        assertThat(readWriterAffinity(allowedCpus.nextSetBit(0), true)).isEqualTo(allowedCpus);
    }

    private static BitSet readWriterAffinity(int cpuIndex, boolean isLagging) throws Exception {
        CompletableFuture<BitSet> affinity = new CompletableFuture<>();
        Agent writer = new Agent() {
            @Override
            public int doWork() {
                return affinity.complete(Affinity.getAffinity()) ? 1 : 0;
            }

            @Override
            public String roleName() {
                return "writer";
            }
        };
        try (AgentThread thread = new AgentThread("journal", new TcpNetwork().createPoller(), 0, 10)) {
            thread.start(
                    List.of(new PinnedJournalAgent(writer, cpuIndex, Duration.ZERO, () -> isLagging)),
                    affinity::completeExceptionally);
            return affinity.get(30, TimeUnit.SECONDS);
        }
    }
}
