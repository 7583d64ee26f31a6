package com.rakestone.bench.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.timing.ProbeTimes;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StageBreakdownTest {
    private final StageBreakdown breakdown = new StageBreakdown();

    @Test
    void attributesSlowestPercentToItsLongestStage() {
        for (int count = 0; count < 99; count++) {
            addPath(210, Map.of(PathStage.INGRESS, 10L, PathStage.SYNC, 200L));
        }
        addPath(1_100, Map.of(PathStage.INGRESS, 900L, PathStage.SYNC, 1_090L));

        assertThat(breakdown.summarize().stages())
                .filteredOn(row -> row.slowestLongestPercent() > 0)
                .containsExactly(new StageBreakdown.Row("ingress", 18.9, 10, 10, 900, 100));
    }

    @Test
    void overlappingAndMissingStagesAddUpToLatency() {
        addPath(300, Map.of(PathStage.COMMIT, 250L, PathStage.APPLY_QUEUE, 40L, PathStage.APPLY, 320L));

        assertThat(breakdown.summarize().stages())
                .filteredOn(row -> row.meanUs() != 0)
                .extracting(row -> row.stage() + " " + row.meanUs())
                .containsExactly("commit 250.0", "apply 50.0");
    }

    private void addPath(long latencyUs, Map<PathStage, Long> endTimesUs) {
        breakdown.addPath(
                0,
                Stream.of(PathStage.values())
                        .mapToLong(stage -> 1_000 * endTimesUs.getOrDefault(stage, ProbeTimes.NO_TIME))
                        .toArray(),
                1_000 * latencyUs);
    }
}
