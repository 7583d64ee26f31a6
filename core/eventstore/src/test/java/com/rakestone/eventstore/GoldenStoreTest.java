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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads event pages and index runs that the releases wrote through tools/golden/StoreRecorder.java. */
class GoldenStoreTest {
    private static final int DAY = 2027_01_08;
    private static final int RECORDED_EVENT_COUNT = 1600;
    private static final int RETAINED_EVENT_COUNT = 200;
    private static final long RECORDED_EVENT_HASH = -5203886160291113269L;
    private static final int EVENT_COUNT = 12_000;

    private final MemoryDisk disk = new MemoryDisk();
    private final CachedNanoClock clock = new CachedNanoClock();

    @ParameterizedTest
    @ValueSource(strings = {"v1", "v2", "v3", "v4"})
    void storeOfReleaseIsReadExtendedAndMerged(String version) throws IOException {
        checkStoreIsReadExtendedAndMerged(version, List.of());
    }

    @Test
    void storeOfVersion5IsMergedApartFromRetainedDaysRun() throws IOException {
        checkStoreIsReadExtendedAndMerged("v5", List.of("ids-0000000000-100.run"));
    }

    @Test
    void storeOfVersion5FindsOutcomesOfRetainedDay() throws IOException {
        try (EventStore store = openStore("v5")) {
            OutcomeLookup lookup = store.createLookup();
            assertThat(generateEvents().subList(0, RECORDED_EVENT_COUNT))
                    .filteredOn(
                            event -> lookup.searchRetainedOutcome(1, event.clientOrderId, true) == SearchResult.FOUND)
                    .hasSize(RETAINED_EVENT_COUNT)
                    .allMatch(event -> event.sequence <= RETAINED_EVENT_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"v2", "v3", "v4", "v5"})
    void storeOfReleaseKeepsRetainedDayAndEventHash(String version) throws IOException {
        try (EventStore store = openStore(version)) {
            assertThat(formatEvents(readEvents(store, DAY - 1)))
                    .isEqualTo(formatEvents(generateEvents().subList(0, RETAINED_EVENT_COUNT)));
            assertThat(store.getEventHash()).isEqualTo(RECORDED_EVENT_HASH);
        }
    }

    /** Replicas of different builds compare this hash. */
    @Test
    void sameEventsGiveEventHashOfVersion2() {
        try (EventStore store = EventStore.openEmpty(createContext())) {
            store.startDay(DAY - 1);
            generateEvents().subList(0, RETAINED_EVENT_COUNT).forEach(event -> store.append(1, event, event.sequence));
            store.startDay(DAY);
            generateEvents().subList(0, RECORDED_EVENT_COUNT).forEach(event -> store.append(1, event, event.sequence));

            assertThat(store.getEventHash()).isEqualTo(RECORDED_EVENT_HASH);
        }
    }

    private void checkStoreIsReadExtendedAndMerged(String version, List<String> retainedRuns) throws IOException {
        List<Event> events = generateEvents();
        try (EventStore store = openStore(version)) {
            assertHasEvents(store, events.subList(0, RECORDED_EVENT_COUNT));
            List<String> recordedRuns = disk.list(RunLayout.NAME_PREFIX);

            for (Event event : events.subList(RECORDED_EVENT_COUNT, EVENT_COUNT)) {
                store.append(1, event, event.sequence);
                clock.advance(2_000_000);
                store.getAgent().doWork();
            }

            assertThat(disk.list(RunLayout.NAME_PREFIX))
                    .filteredOn(recordedRuns::contains)
                    .isEqualTo(retainedRuns);
            assertHasEvents(store, events);
        }
    }

    private EventStoreContext createContext() {
        return new EventStoreContext(disk, disk::delete, clock, new EventStoreOptions(4096, 16, 2, 16, 16, 1024));
    }

    private EventStore openStore(String version) throws IOException {
        byte[] state = {};
        try (ZipInputStream archive =
                new ZipInputStream(getClass().getResourceAsStream("/golden/" + version + "/store.zip"))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (entry.getName().equals("state")) {
                    state = archive.readAllBytes();
                } else {
                    disk.open(entry.getName(), OpenMode.WRITE).write(0, ByteBuffer.wrap(archive.readAllBytes()));
                }
            }
        }
        return EventStore.open(createContext(), state);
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

    private static List<Event> readEvents(EventStore store, int tradingDay) {
        EventReader reader = store.createReader();
        List<Event> events = new ArrayList<>();
        while (reader.read(tradingDay, 1, events.size() + 1L, EVENT_COUNT, event -> events.add(event.copy())) > 0) {}
        return events;
    }

    private static void assertHasEvents(EventStore store, List<Event> expectedEvents) {
        assertThat(formatEvents(readEvents(store, DAY))).isEqualTo(formatEvents(expectedEvents));
        assertThat(expectedEvents)
                .filteredOn(event -> event.isOutcome())
                .allMatch(outcome -> store.findOutcome(1, outcome.clientOrderId, new Event()) == outcome.sequence);
    }

    private static List<String> formatEvents(List<Event> events) {
        return events.stream().map(event -> event.journalIndex + " " + event).toList();
    }
}
