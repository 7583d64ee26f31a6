package com.rakestone.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.StageChannels;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CycleBudgetTest {
    private final StageChannels channels = new PipelineFixture().channels;
    private long timeNs;
    private final CycleBudget budget = new CycleBudget(channels.engine(), () -> timeNs);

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
        assertThat(channels.engine().backlogStartTimeNs).isEqualTo(10);

        runEmptyCycle();

        assertThat(channels.engine().backlogStartTimeNs).isEqualTo(EngineChannel.NO_BACKLOG);
    }

    @Test
    void limitFollowsTheTimeThatOtherStagesOfTheThreadHaveTaken() {
        timeNs += 2_000_000;
        assertThat(runFullCycle()).isEqualTo(4000);

        runEmptyCycle();

        assertThat(runFullCycle()).isEqualTo(256);
    }

    /** Returns the cycle's entry count. */
    private int runFullCycle() {
        budget.beginCycle(true);
        while (!budget.isExhausted()) {
            budget.addEntries(1);
        }
        budget.publishBacklog(false);
        budget.endCycle(timeNs);
        return budget.getEntryCount();
    }

    private void runEmptyCycle() {
        budget.beginCycle(true);
        budget.publishBacklog(false);
        budget.endCycle(timeNs);
    }
}
