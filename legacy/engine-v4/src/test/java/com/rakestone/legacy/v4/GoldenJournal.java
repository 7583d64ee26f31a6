package com.rakestone.legacy.v4;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A journal that a release recorded with tools/golden/write-journals. The files must never be recorded again. */
public record GoldenJournal(String name, List<Step> steps, Map<Long, byte[]> snapshotsByIndex) {
    /** An entry, which is a batch of its own, and the {@link OutputLines} of the release. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Step(
            long epoch, long index, long journalTimeNs, long wallClockNs, byte[] frame, List<String> lines) {}

    private static final List<String> COMMON_NAMES =
            List.of("shared-1", "shared-2", "per-venue-1", "per-venue-2", "many-orders", "many-symbols");

    /** The simulator's runs that added the most columns, entry types and event reasons to the other files. */
    private static final List<String> SIMULATOR_NAMES = List.of(
            "seed-23-simulated-group-2",
            "seed-26-mixed-group-2",
            "seed-27-fix-group-1",
            "seed-31-fix-group-1",
            "seed-31-fix-group-3",
            "seed-38-fix-group-1",
            "seed-44-fix-group-2",
            "seed-44-simulated-group-2",
            "seed-49-fix-group-2",
            "seed-52-fix-group-1",
            "seed-55-fix-group-3",
            "seed-69-simulated-group-1",
            "seed-72-fix-group-1");

    public static Stream<String> listNames() {
        return IntStream.rangeClosed(1, 4).boxed().flatMap(GoldenJournal::listNamesOfVersion);
    }

    public static Stream<String> listNamesOfVersion(int version) {
        List<String> names = new ArrayList<>(COMMON_NAMES);
        if (version >= 3) {
            IntStream.rangeClosed(1, 6).forEach(seed -> names.add("fix-" + seed));
        }
        if (version == 4) {
            names.addAll(SIMULATOR_NAMES);
        }
        return names.stream().map(name -> "v" + version + "/" + name);
    }

    public static GoldenJournal readResource(String name) throws IOException {
        return readStream(name, GoldenJournal.class.getResourceAsStream("/golden/" + name + ".txt.gz"));
    }

    /** Closes {@code compressedInput}. */
    public static GoldenJournal readStream(String name, InputStream compressedInput) throws IOException {
        GoldenJournal journal = new GoldenJournal(name, new ArrayList<>(), new HashMap<>());
        try (InputStream input = new GZIPInputStream(compressedInput)) {
            new String(input.readAllBytes(), UTF_8).lines().forEach(journal::parseLine);
        }
        return journal;
    }

    @Override
    public String toString() {
        return name;
    }

    private void parseLine(String line) {
        String[] words = line.split(" ", -1);
        switch (words[0]) {
            case "entry" ->
                steps.add(new Step(
                        Long.parseLong(words[1]),
                        steps.size() + 1L,
                        Long.parseLong(words[2]),
                        Long.parseLong(words[3]),
                        HexFormat.of().parseHex(words[4]),
                        new ArrayList<>()));
            case "snapshot" ->
                snapshotsByIndex.put(Long.parseLong(words[1]), HexFormat.of().parseHex(words[2]));
            default -> steps.get(steps.size() - 1).lines().add(line);
        }
    }
}
