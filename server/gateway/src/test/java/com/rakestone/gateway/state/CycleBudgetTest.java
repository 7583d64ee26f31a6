package com.rakestone.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.gateway.pipeline.PipelineFixture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CycleBudgetTest {
    private final Pipeline pipeline = new PipelineFixture().pipeline;
    private long timeNs;
    private final CycleBudget budget = new CycleBudget(pipeline, () -> timeNs);

    @Test
    void limitGrowsWhileCyclesAreFullAndResetsAfterOneThatIsNot() {
        assertThat(IntStream.generate(this::runFullCycle).limit(12).toArray())
                .startsWith(256, 320, 400)
                .endsWith(2048, 2048);

        runEmptyCycle();

        assertThat(runFullCycle()).isEqualTo(256);
    }

    @Test
    void backlogLastsFromTheFirstFullCycleUntilOneThatIsNot() {
        timeNs = 10;
        runFullCycle();
        timeNs = 20;
        runFullCycle();
        assertThat(pipeline.backlogStartTimeNs).isEqualTo(10);

        runEmptyCycle();

        assertThat(pipeline.backlogStartTimeNs).isEqualTo(Pipeline.NO_BACKLOG);
    }

    /** Returns the cycle's entry count. */
    private int runFullCycle() {
        budget.beginCycle(true);
        while (!budget.isExhausted()) {
            budget.addEntries(1);
        }
        budget.publishBacklog(false);
        return budget.getEntryCount();
    }

    private void runEmptyCycle() {
        budget.beginCycle(true);
        budget.publishBacklog(false);
    }
}
