package com.rakestone.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.VenueQueue;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplayWarmUpTest {
    @Test
    void generatedSnapshotLoads() {
        assertThatNoException().isThrownBy(SnapshotWarmUp::loadSnapshots);
    }

    @ParameterizedTest
    @EnumSource
    void nearlyEveryRequestIsAdmittedAndAnsweredWithoutAnAlarm(VenueProtocolName protocol) {
        try (WarmUpEngine target = new WarmUpEngine()) {
            new ReplayWarmUp(target, Set.of(protocol)).applyRequests(20_000);

            List<VenueQueue> queues = List.of(target.engine.getVenueQueue(1), target.engine.getVenueQueue(2));
            assertThat(queues.stream()
                            .mapToLong(VenueQueue::getLastRequestNumber)
                            .sum())
                    .isGreaterThan(19_000);
            assertThat(queues).allMatch(queue -> queue.getUnansweredCount() == 0);
            assertThat(target.engine.getSummary().alarms()).isEmpty();
        }
    }
}
