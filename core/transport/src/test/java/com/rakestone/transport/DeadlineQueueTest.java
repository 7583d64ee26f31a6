package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadlineQueueTest {
    /** The clock passes Long.MAX_VALUE, as System.nanoTime may. */
    @Test
    void eachTimerFiresOnceAtItsEarliestDeadline() {
        DeadlineQueue queue = new DeadlineQueue();
        List<Integer> firedIds = new ArrayList<>();
        List<DeadlineQueue.Timer> timers = IntStream.range(0, 50)
                .mapToObj(id -> queue.createTimer(() -> firedIds.add(id)))
                .toList();
        Map<Integer, Long> deadlinesById = new HashMap<>();
        Random random = new Random(1);
        long originNs = Long.MAX_VALUE - 2500;

        for (long step = 0; step < 5000; step++) {
            int id = random.nextInt(timers.size());
            long deadline = step + random.nextInt(100);
            timers.get(id).scheduleNoLaterThan(originNs + deadline);
            deadlinesById.merge(id, deadline, Math::min);
            firedIds.clear();
            queue.fireTimers(originNs + step);

            long currentStep = step;
            List<Integer> expectedIds = deadlinesById.keySet().stream()
                    .filter(key -> deadlinesById.get(key) <= currentStep)
                    .toList();
            assertThat(firedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
            expectedIds.forEach(deadlinesById::remove);
        }
    }
}
