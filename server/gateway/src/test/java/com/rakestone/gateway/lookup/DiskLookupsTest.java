package com.rakestone.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskLookupsTest {
    private static final int WORKER_COUNT = 4;

    private final DiskLookups lookups = new DiskLookups(() -> null);
    private final List<Agent> workers = new ArrayList<>();
    private final Queue<Agent> wokenWorkers = new ArrayDeque<>();

    @BeforeEach
    void createIdleWorkers() throws Exception {
        while (workers.size() < WORKER_COUNT) {
            int index = workers.size();
            workers.add(lookups.createWorker(() -> wokenWorkers.add(workers.get(index))));
            workers.get(index).doWork();
        }
    }

    @Test
    void wakesSecondWorkerOnlyForLongQueue() {
        submitLookups(DiskLookups.LOOKUPS_PER_WAKEUP);
        assertThat(wokenWorkers).hasSize(1);
        submitLookups(1);
        assertThat(wokenWorkers).hasSize(2);
    }

    /** Each worker runs only one duty cycle, as if its read never returned. */
    @Test
    void startsEachLookupWhileEarlierWorkersAreBlocked() throws Exception {
        submitLookups(WORKER_COUNT - 1);
        for (int count = 0; count < WORKER_COUNT - 1; count++) {
            assertThat(wokenWorkers.remove().doWork()).isEqualTo(1);
        }
        assertThat(wokenWorkers).isEmpty();
        submitLookups(1);
        assertThat(wokenWorkers.remove().doWork()).isEqualTo(1);
    }

    private void submitLookups(int lookupCount) {
        for (int clientOrderId = 1; clientOrderId <= lookupCount; clientOrderId++) {
            Lookup lookup = new Lookup(2027_01_08, 1, () -> {});
            lookup.reset(clientOrderId, false);
            lookups.submitLookup(lookup);
        }
    }
}
