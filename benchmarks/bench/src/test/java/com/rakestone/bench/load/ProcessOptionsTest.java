package com.rakestone.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.bench.spool.TracePeaks;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.config.GatewaySettings;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessOptionsTest {
    private static final TraceSummary TRACE = new TraceSummary(
            IntStream.rangeClosed(1, 60)
                    .mapToObj(id -> new TraceSummary.Strategy(id, 6_000 / id, List.of()))
                    .toList(),
            List.of(),
            List.of(),
            1,
            new TracePeaks());

    @Test
    void twoCoresGetOneThreadThatDoesNotSpin() {
        List<StrategyJob> jobs = planJobs(0, 2);

        assertThat(jobs).hasSize(1).noneMatch(StrategyJob::spin);
        assertThat(jobs.get(0).threads()).containsExactly(TRACE.strategies());
    }

    @Test
    void manyCoresGiveTheBusiestStrategyASpinningThreadOfItsOwn() {
        List<StrategyJob> jobs = planJobs(0, 32);

        assertThat(jobs).hasSize(2).allMatch(StrategyJob::spin);
        assertThat(jobs.get(0).threads().get(0))
                .extracting(TraceSummary.Strategy::id)
                .containsExactly(1);
        assertThat(jobs.stream().flatMap(job -> job.threads().stream()).flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(TRACE.strategies());
    }

    @Test
    void thereIsAtMostOneProcessPerStrategy() {
        assertThat(planJobs(100, 32)).hasSize(60).noneMatch(StrategyJob::spin);
    }

    @Test
    void onlyOversubscribedProcessesUseC1AndUserOptionsComeLast() {
        List<String> userOptions = List.of("-XX:TieredStopAtLevel=4");

        assertThat(new ProcessOptions(60, 0, GatewaySettings.Toggle.AUTO, userOptions).buildJvmOptions(32))
                .endsWith("-XX:TieredStopAtLevel=1", "-XX:TieredStopAtLevel=4");
        assertThat(ProcessOptions.DEFAULTS.buildJvmOptions(32)).doesNotContain("-XX:TieredStopAtLevel=1");
    }

    private static List<StrategyJob> planJobs(int processCount, int coreCount) {
        return new ProcessOptions(processCount, 0, GatewaySettings.Toggle.AUTO, List.of())
                .planJobs(TRACE, Path.of("cluster.toml"), coreCount);
    }
}
