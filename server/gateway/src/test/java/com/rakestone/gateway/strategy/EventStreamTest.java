package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.VenueDetails;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventStreamTest {
    private final StrategyFixture fixture = new StrategyFixture();

    @Test
    void replayFromDiskJoinsLiveEventsWithoutGapOrRepeat() {
        fixture.publishOutcomes(10_000);
        fixture.runCycles(500);
        fixture.publishOutcomes(5_000);
        fixture.runCycles(500);
        assertThat(fixture.isOnDiskOnly(8)).isTrue();

        fixture.logOn(7);
        for (int round = 0; round < 1_000; round++) {
            fixture.publishOutcomes(1);
            fixture.runCycles(5);
        }

        assertReceivedRange(8, 16_000);
    }

    /** Three of the longest events exceed the send buffer, although a read may take eight events. */
    @Test
    void replayedAndLiveEventsHaveVenueDetailsOfEveryLength() {
        List<VenueDetails> expected = IntStream.range(0, 400)
                .mapToObj(index -> "t".repeat(index * 77 % 201))
                .map(text -> new VenueDetails().setValues(text, text, text.length(), text))
                .toList();
        expected.subList(0, 300).forEach(fixture::publishReject);
        fixture.runCycles(500);
        assertThat(fixture.isOnDiskOnly(1)).isTrue();

        fixture.logOn(0);
        for (VenueDetails details : expected.subList(300, 400)) {
            fixture.publishReject(details);
            fixture.runCycles(10);
        }

        assertReceivedRange(1, 400);
        assertThat(fixture.receivedEvents)
                .extracting(event -> event.venueDetails)
                .isEqualTo(expected);
    }

    @Test
    void executionHistoryOmitsOtherEventsExceptTheLast() {
        fixture.publishOutcomes(5_000);
        fixture.runCycles(500);

        fixture.requestsExecutionHistory = true;
        fixture.logOn(0);
        fixture.publishOutcomes(2);
        // A read takes eight of the omitted events, and two cycles on the disk.
        fixture.runCycles(5_000 / 8 * 2 + 100);

        assertReceivedRange(5_000, 5_002);
    }

    @Test
    void frozenClientDoesNotBlockTheEngineStageAndThenCatchesUp() {
        fixture.logOn(0);
        fixture.isClientFrozen = true;
        fixture.publishOutcomes(3_000);
        fixture.runCycles(200);
        assertThat(fixture.channel.notifications.hasCapacity()).isTrue();

        fixture.isClientFrozen = false;
        fixture.runCycles(1_500);

        assertReceivedRange(1, 3_000);
    }

    @Test
    void slowCommitsCoalesceEventsOnlyWhileRequestIsInFlight() {
        fixture.logOn(0);
        for (int round = 0; round < 50; round++) {
            fixture.sendRequests(1);
            fixture.runCycles(30);
            fixture.publishOutcomes(1);
            fixture.runCycles(1);
        }
        fixture.sendRequests(3);
        fixture.runCycles(30);
        for (int round = 0; round < 2; round++) {
            fixture.publishOutcomes(1);
            fixture.runCycles(1);
        }
        assertReceivedRange(1, 51);

        fixture.runCycles(10);
        assertReceivedRange(1, 52);

        fixture.publishOutcomes(1);
        fixture.runCycles(1);
        assertReceivedRange(1, 53);
    }

    /** A strategy replays over 1 MiB of events from sequence 1, and stops reading. The gateway buffers none of them. */
    @Test
    void stalledReplayUsesBoundedMemory() {
        int eventCount = 40_000;
        for (int round = 0; round < eventCount / 100; round++) {
            fixture.publishOutcomes(100);
            fixture.runCycles(5);
        }
        assertThat(fixture.isOnDiskOnly(1)).isTrue();
        fixture.logOn(0);
        fixture.runCycles(20);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startAllocatedBytes = threads.getCurrentThreadAllocatedBytes();

        fixture.isClientFrozen = true;
        // The fixture's own sequencer allocates a list in each cycle.
        fixture.isSequencerStalled = true;
        fixture.runCycles(2_000);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startAllocatedBytes)
                .isLessThan(128 * 1024);
        fixture.isClientFrozen = false;
        fixture.runCycles(20_000);
        assertReceivedRange(1, eventCount);
    }

    private void assertReceivedRange(long firstSequence, long lastSequence) {
        assertThat(fixture.receivedSequences)
                .isEqualTo(LongStream.rangeClosed(firstSequence, lastSequence)
                        .boxed()
                        .toList());
    }
}
