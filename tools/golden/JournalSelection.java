package com.rakestone.engine;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.EngineFixture.JournalEntry;
import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Selects the few journals of the simulator that together have the most entry types, event reasons and tables. */
final class JournalSelection {
    private static final int SEED_COUNT = 16;
    private static final int MAX_FILE_COUNT = 12;
    private static final int MAX_ENTRY_COUNT = 4000;
    private static final int MAX_JOURNAL_BYTES = 400_000;

    private record Candidate(String name, List<JournalEntry> journal, Set<String> features) {}

    private JournalSelection() {}

    static void writeFiles(Path directory) throws IOException {
        List<Candidate> candidates = new ArrayList<>(LongStream.rangeClosed(1, SEED_COUNT)
                .boxed()
                .parallel()
                .flatMap(seed -> Stream.of(VenueProtocolName.values()).flatMap(protocol -> runSeed(seed, protocol)))
                .toList());
        for (int fileCount = 0; fileCount < MAX_FILE_COUNT; fileCount++) {
            Candidate best = Collections.max(candidates, Comparator.comparingInt(other -> other.features().size()));
            if (best.features().isEmpty()) {
                break;
            }
            System.out.println(best.name() + " adds " + best.features());
            JournalRecorder.writeFile(directory.resolve(best.name()), best.journal(), 2);
            candidates.remove(best);
            candidates.forEach(other -> other.features().removeAll(best.features()));
        }
        Set<String> omittedFeatures = new TreeSet<>();
        candidates.forEach(other -> omittedFeatures.addAll(other.features()));
        System.out.println("omitted: " + omittedFeatures);
    }

    private static Stream<Candidate> runSeed(long seed, VenueProtocolName protocol) {
        System.out.println("running seed " + seed + " with " + protocol);
        try {
            return SimulatorJournals.runSeed(seed, protocol).entrySet().stream()
                    .map(journal -> createCandidate(journal.getKey(), takePrefix(journal.getValue())));
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException("seed " + seed + " failed with " + protocol, cause);
        }
    }

    private static List<JournalEntry> takePrefix(List<JournalEntry> journal) {
        int entryCount = 0;
        int byteCount = 0;
        while (entryCount < Math.min(journal.size(), MAX_ENTRY_COUNT) && byteCount < MAX_JOURNAL_BYTES) {
            byteCount += journal.get(entryCount++).frame().capacity();
        }
        return List.copyOf(journal.subList(0, entryCount));
    }

    private static Candidate createCandidate(String name, List<JournalEntry> journal) {
        RecordingOutput output = new RecordingOutput();
        Engine engine = new Engine(Capacities.MINIMAL, new MemoryHistory(), output);
        Set<String> features = new TreeSet<>(Set.of("run " + name.split("-")[2] + " " + Long.parseLong(name.split("-")[1]) % 3));
        for (JournalEntry entry : journal) {
            entry.applyAsBatch(engine);
            features.add("entry " + Frame.getType(entry.frame(), 0));
        }
        output.events.forEach(event -> features.add(event.type + " " + event.reason));
        engine.getState().tables.getTablesByName().forEach((tableName, table) -> {
            if (IntStream.range(0, table.getRowLimit()).anyMatch(row -> !table.isRowZero(row))) {
                features.add("table " + tableName);
            }
        });
        return new Candidate(name, journal, features);
    }
}
