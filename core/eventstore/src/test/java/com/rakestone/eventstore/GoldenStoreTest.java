package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

/** Reads event pages and index runs that version 1 wrote through tools/golden/StoreRecorder.java. */
class GoldenStoreTest {
    private static final int DAY = 2027_01_08;
    private static final int RECORDED_EVENT_COUNT = 1600;
    private static final int EVENT_COUNT = 12_000;

    private final MemoryDisk disk = new MemoryDisk();
    private final CachedNanoClock clock = new CachedNanoClock();

    @Test
    void storeOfVersion1IsReadExtendedAndMerged() throws IOException {
        List<Event> events = generateEvents();
        try (EventStore store = openStore()) {
            assertHasEvents(store, events.subList(0, RECORDED_EVENT_COUNT));
            List<String> recordedRuns = disk.list(RunLayout.NAME_PREFIX);

            for (Event event : events.subList(RECORDED_EVENT_COUNT, EVENT_COUNT)) {
                store.append(1, event, event.sequence);
                clock.advance(2_000_000);
                store.getAgent().doWork();
            }

            assertThat(disk.list(RunLayout.NAME_PREFIX)).doesNotContainAnyElementsOf(recordedRuns);
            assertHasEvents(store, events);
        }
    }

    private EventStore openStore() throws IOException {
        byte[] state = {};
        try (ZipInputStream archive = new ZipInputStream(getClass().getResourceAsStream("/golden/v1/store.zip"))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (entry.getName().equals("state")) {
                    state = archive.readAllBytes();
                } else {
                    disk.open(entry.getName(), OpenMode.WRITE).write(0, ByteBuffer.wrap(archive.readAllBytes()));
                }
            }
        }
        EventStoreOptions options = new EventStoreOptions(4096, 16, 2, 16, 16, 1024);
        return EventStore.open(new EventStoreContext(disk, disk::delete, clock, options), state);
    }

    private static List<Event> generateEvents() {
        List<Event> events = new ArrayList<>();
        Random random = new Random(1);
        while (events.size() < EVENT_COUNT) {
            long clientOrderId = random.nextLong() >>> 1;
            for (EventType type : List.of(EventType.ACKED, EventType.FILLED)) {
                Event event = new Event().reset(type, clientOrderId);
                event.quantity = event.isOutcome() ? 0 : 300;
                event.sequence = events.size() + 1L;
                event.journalIndex = 3 * event.sequence;
                events.add(event);
            }
        }
        return events;
    }

    private static void assertHasEvents(EventStore store, List<Event> expectedEvents) {
        EventReader reader = store.createReader();
        List<Event> events = new ArrayList<>();
        while (reader.read(DAY, 1, events.size() + 1L, EVENT_COUNT, event -> events.add(event.copy())) > 0) {}
        assertThat(formatEvents(events)).isEqualTo(formatEvents(expectedEvents));
        assertThat(expectedEvents)
                .filteredOn(event -> event.isOutcome())
                .allMatch(outcome -> store.findOutcome(1, outcome.clientOrderId, new Event()) == outcome.sequence);
    }

    private static List<String> formatEvents(List<Event> events) {
        return events.stream().map(event -> event.journalIndex + " " + event).toList();
    }
}
