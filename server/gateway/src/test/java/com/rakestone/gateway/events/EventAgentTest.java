package com.rakestone.gateway.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ImageEndEncoder;
import com.rakestone.storage.memory.MemoryDisk;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventAgentTest {
    private static final int RING_RECORD_COUNT = 5;
    private static final int STRATEGY_ID = 1;
    private static final int TRADING_DAY = 2027_01_08;

    private final StageChannels channels = new PipelineFixture().channels;
    private final StrategyChannel channel = channels.strategies().getChannel(STRATEGY_ID);
    private final EventAgent agent = new EventAgent(channels, RING_RECORD_COUNT, (stage, index) -> () -> {});
    private final OutputQueue queue = agent.getQueue();
    private final EventStore store = EventStore.openEmpty(
            new EventStoreContext(new MemoryDisk(), fileName -> {}, () -> 0, EventStoreOptions.small()));

    /** An event's sequence, a {@link RoleChange}, or the text in a frame. */
    private final List<Object> received = new ArrayList<>();

    private long lastSequence;

    @BeforeEach
    void becomePrimary() {
        queue.appendMessage(new OutputMessage.SnapshotInstalled(store));
        queue.appendMessage(new OutputMessage.BecamePrimary(3));
        queue.appendMessage(new OutputMessage.DayStarted(TRADING_DAY));
        queue.appendMessage(new OutputMessage.ReferenceDataChanged(new ReferenceSnapshot(
                TRADING_DAY, new NameTable(), new NameTable(), List.of(), List.of(), List.of(), List.of())));
        runUntilDrained();
        assertThat(received).containsExactly(new RoleChange.BecamePrimary(3, store));
        received.clear();
    }

    @Test
    void eventsFramesAndRoleChangesKeepTheirOrderAndEachEventIsStoredFirst() {
        String text = "longer than the ring ".repeat(20);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + text.length()]);
        frame.putStringWithoutLengthAscii(Frame.putHeader(frame, 0, ImageEndEncoder.TEMPLATE_ID, text.length()), text);
        appendOutcomes(2);
        queue.appendFrame(Notification.createToken(STRATEGY_ID, 1), frame, 0, frame.capacity());
        appendOutcomes(1);
        queue.appendMessage(new OutputMessage.SteppedDown());
        appendOutcomes(1);

        runUntilDrained();

        assertThat(received).containsExactly(1L, 2L, text, 3L, new RoleChange.SteppedDown());
    }

    @Test
    void stalledDiskStopsTheEngineStageButNoRoleChange() {
        appendOutcomes(3000);
        queue.appendMessage(new OutputMessage.SteppedDown());

        runUntilDrained();

        assertThat(received).hasSize(3001).endsWith(3000L, new RoleChange.SteppedDown());
        assertThat(agent.hasCapacity()).isFalse();
        while (store.getAgent().doWork() > 0) {}
        agent.doWork();
        assertThat(agent.hasCapacity()).isTrue();
    }

    /** The details take more records than the ring has. The store's buffer holds every page. */
    @Test
    void longestVenueDetailsAreStoredWithoutAllocation() {
        EventStore largeStore = EventStore.openEmpty(new EventStoreContext(
                new MemoryDisk(), fileName -> {}, () -> 0, new EventStoreOptions(512, 16, 2, 8192, 16, 32)));
        queue.appendMessage(new OutputMessage.SnapshotInstalled(largeStore));
        queue.appendMessage(new OutputMessage.DayStarted(TRADING_DAY));
        VenueDetails details = new VenueDetails().setValues("o".repeat(64), "e".repeat(64), 1, "t".repeat(200));
        publishRejects(100, details);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        publishRejects(2000, details);

        // One object for each event would already take 32,000 bytes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16_000);
        Event stored = new Event();
        largeStore.createReader().read(TRADING_DAY, STRATEGY_ID, 2000, 1, stored::copyFrom);
        assertThat(stored.venueDetails).isEqualTo(details);
    }

    private void publishRejects(int eventCount, VenueDetails details) {
        Event event = new Event().reset(EventType.REJECTED, 1);
        for (int index = 0; index < eventCount; index++) {
            event.sequence = ++lastSequence;
            queue.appendVenueDetails(details);
            int offset = queue.getEventRecords().claimRecord();
            EventRecord.encodeEvent(
                    STRATEGY_ID, event, 0, queue.getEventRecords().getWords(), offset);
            while (!queue.isDrained()) {
                queue.publishRecords();
                agent.doWork();
                channel.notifications.poll((epoch, buffer, startOffset, endOffset) -> endOffset, Integer.MAX_VALUE);
            }
        }
    }

    private void appendOutcomes(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            Event event = new Event().reset(EventType.ACKED, ++lastSequence);
            event.sequence = lastSequence;
            int offset = queue.getEventRecords().claimRecord();
            EventRecord.encodeEvent(
                    STRATEGY_ID, event, lastSequence, queue.getEventRecords().getWords(), offset);
        }
    }

    private void runUntilDrained() {
        while (!queue.isDrained()) {
            queue.publishRecords();
            agent.doWork();
            channel.notifications.poll(this::receiveNotifications, Integer.MAX_VALUE);
        }
    }

    private int receiveNotifications(long epoch, DirectBuffer buffer, int startOffset, int endOffset) {
        Event event = new Event();
        int offset = startOffset;
        while (offset < endOffset) {
            int frameOffset = offset + Notification.HEADER_LENGTH;
            int bodyOffset = frameOffset + Frame.HEADER_LENGTH;
            int bodyLength = Frame.getBodyLength(buffer, frameOffset);
            if (Notification.getToken(buffer, offset) == Notification.ROLE_CHANGE_TOKEN) {
                received.add(channel.takeRoleChange());
            } else if (new EventCodec()
                    .decodeBody(Frame.getType(buffer, frameOffset), buffer, bodyOffset, bodyLength, event)) {
                assertThat(store.findOutcome(STRATEGY_ID, event.clientOrderId, new Event()))
                        .isEqualTo(event.sequence);
                received.add(event.sequence);
            } else {
                received.add(buffer.getStringWithoutLengthAscii(bodyOffset, bodyLength));
            }
            offset = bodyOffset + bodyLength;
        }
        return endOffset;
    }
}
