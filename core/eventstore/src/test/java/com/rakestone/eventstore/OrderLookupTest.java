package com.rakestone.eventstore;

import static com.rakestone.eventstore.StoreFixture.FIRST_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;

/** Strategy 1 has one event for each sequence: the ack of a random ID, which is indexed under the order (sequence mod 7). */
class OrderLookupTest {
    private static final int EVENT_COUNT = 3_000;
    private static final int ORDER_COUNT = 7;

    private final StoreFixture fixture = new StoreFixture(1);

    @Test
    void retainedDayKeepsItsIndexAcrossARestart() {
        appendEvents(FIRST_DAY);
        assertIndexed(FIRST_DAY);
        fixture.store.retainDay();
        fixture.startDay(FIRST_DAY + 1);
        assertIndexed(FIRST_DAY);
        fixture.startDay(FIRST_DAY + 2);
        appendEvents(FIRST_DAY + 2);

        fixture.restoreSnapshot(fixture.takeSnapshot());

        assertIndexed(FIRST_DAY);
        assertIndexed(FIRST_DAY + 2);
    }

    @Test
    void runsOfADayAreDeletedWhenAnotherIsRetained() {
        appendEvents(FIRST_DAY);

        for (int day = FIRST_DAY + 1; day <= FIRST_DAY + 2; day++) {
            fixture.store.retainDay();
            fixture.startDay(day);
        }
        fixture.runAgentUntilIdle();

        assertThat(fixture.disk.list(RunLayout.NAME_PREFIX)).isEmpty();
    }

    /** With the entries in adjacent slots, this would take 300 billion probes. */
    @Test
    void memtableKeepsManySequencesOfOneHashInOrder() {
        Memtable memtable = new Memtable(1 << 20);
        int entryCount = Memtable.getMaxEntryCount(1 << 20);
        LongArrayList sequences = new LongArrayList();

        LongStream.rangeClosed(1, entryCount).forEach(sequence -> memtable.tryAddEntry(5, sequence));
        memtable.collectSequences(5, sequences);

        assertThat(sequences.toLongArray())
                .isEqualTo(LongStream.rangeClosed(1, entryCount).toArray());
    }

    private void appendEvents(int day) {
        for (long sequence = 1; sequence <= EVENT_COUNT; sequence++) {
            Event ack = new Event().reset(EventType.ACKED, computeId(day, sequence));
            ack.sequence = sequence;
            fixture.store.indexEvent(1, sequence, FIRST_DAY, sequence % ORDER_COUNT);
            fixture.store.append(1, ack, 1);
            fixture.runAgentStep();
        }
    }

    private void assertIndexed(int day) {
        OrderLookup lookup = fixture.store.createOrderLookup();
        Event outcome = new Event();
        for (long sequence = 1; sequence <= EVENT_COUNT; sequence++) {
            assertThat(lookup.tryFindOutcome(day, 1, computeId(day, sequence), outcome))
                    .isTrue();
            assertThat(outcome.sequence).isEqualTo(sequence);
        }
        assertThat(lookup.tryFindOutcome(day, 1, computeId(day + 1, 1), outcome))
                .isFalse();
        assertThat(lookup.listIndexedSequences(day, 1, FIRST_DAY, 3)
                        .sorted()
                        .distinct()
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(1, EVENT_COUNT)
                        .filter(sequence -> sequence % ORDER_COUNT == 3)
                        .toArray());
        assertThat(lookup.listIndexedSequences(day, 1, FIRST_DAY - 1, 3)).isEmpty();
    }

    private static long computeId(int day, long sequence) {
        return IdHash.compute(day, sequence);
    }
}
