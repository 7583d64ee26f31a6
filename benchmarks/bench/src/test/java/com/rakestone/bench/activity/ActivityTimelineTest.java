package com.rakestone.bench.activity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ActivityTimelineTest {
    @Test
    void laterConstantAppliesWhereActivitiesOverlap() {
        ActivityTimeline timeline = new ActivityTimeline(
                List.of(new ActivityPeriod(Activity.REBUILD, 20, 30), new ActivityPeriod(Activity.SNAPSHOT, 10, 40)));

        assertThat(LongStream.of(9, 10, 20, 29, 30, 40).mapToObj(timeline::getActivity))
                .containsExactly(
                        Activity.NONE,
                        Activity.SNAPSHOT,
                        Activity.REBUILD,
                        Activity.REBUILD,
                        Activity.SNAPSHOT,
                        Activity.NONE);
    }
}
