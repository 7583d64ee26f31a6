package com.rakestone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.engine.EngineFixture.JournalEntry;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;

/** Writes a journal with its outputs and snapshots, in the format that GoldenJournal reads. */
final class JournalFiles {
    private static final int MAX_RESULT_LENGTH = 3000;

    private JournalFiles() {}

    /** {@code applyEntry} returns the lines of an entry's outputs. */
    static void writeFile(
            Path path,
            List<JournalEntry> journal,
            int snapshotCount,
            Function<JournalEntry, List<String>> applyEntry,
            Supplier<byte[]> takeSnapshot)
            throws IOException {
        List<String> snapshots = new ArrayList<>();
        int entryCount = journal.size();
        int snapshotInterval = entryCount / snapshotCount;
        HexFormat hex = HexFormat.of();
        try (PrintStream output = new PrintStream(new GZIPOutputStream(Files.newOutputStream(path)), false, UTF_8)) {
            for (JournalEntry entry : journal) {
                String frame = hex.formatHex(entry.frame().byteArray());
                output.printf("entry %d %d %d %s%n", entry.epoch(), entry.journalTimeNs(), entry.wallClockNs(), frame);
                applyEntry.apply(entry).forEach(line -> output.println(truncateLine(line)));
                if (entry.index() >= snapshotInterval && (entryCount - entry.index()) % snapshotInterval == 0) {
                    snapshots.add("snapshot " + entry.index() + " " + hex.formatHex(takeSnapshot.get()));
                }
            }
            snapshots.forEach(output::println);
        }
    }

    /** A query's result can have thousands of fields. The tests compare only the recorded ones. */
    private static String truncateLine(String line) {
        int fieldIndex = line.startsWith("result") ? line.indexOf(" .", MAX_RESULT_LENGTH) : -1;
        return fieldIndex < 0 ? line : line.substring(0, fieldIndex);
    }
}
