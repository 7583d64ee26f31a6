package com.rakestone.checker.csv;

import com.rakestone.checker.Tasks;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.ReferenceFiles;
import com.rakestone.protocol.reference.SymbolScales;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Reads and writes a history as a directory of files. */
public final class HistoryDirectory {
    public static final String TRACE_FILE_NAME = "trace.csv";
    public static final String EVENTS_FILE_NAME = "events.csv";
    public static final String VENUE_FILE_NAME = "venue.csv";
    public static final String SYMBOLS_FILE_NAME = "symbols.csv";
    public static final String LIMITS_FILE_NAME = "limits.csv";

    private HistoryDirectory() {}

    /**
     * Opens the history in {@code directory}. If the trace, events or ledger file is not there, each subdirectory
     * supplies the part that one host recorded. Rows are parsed when they are read.
     *
     * @throws InvalidInputException if a file is missing or invalid
     */
    public static History readHistory(Path directory) {
        ReferenceFiles files =
                ReferenceFiles.read(directory.resolve(SYMBOLS_FILE_NAME), directory.resolve(LIMITS_FILE_NAME));
        SymbolScales scales = SymbolScales.of(files.symbols());
        return new History(
                findSources(directory, TRACE_FILE_NAME, new TraceCsv(scales)),
                findSources(directory, EVENTS_FILE_NAME, new EventsCsv(!scales.equals(SymbolScales.DEFAULT))),
                findSources(directory, VENUE_FILE_NAME, new VenueCsv(scales)),
                files.symbols(),
                files.limits(),
                readMergedMetadata(directory));
    }

    /** Writes {@code history}, with its three large files in parallel on {@code executor}. */
    public static void writeHistory(Path directory, History history, Executor executor) {
        MetadataJson.writeMetadata(directory, history.metadata());
        new ReferenceFiles(history.symbols(), history.limits())
                .write(directory.resolve(SYMBOLS_FILE_NAME), directory.resolve(LIMITS_FILE_NAME));
        SymbolScales scales = SymbolScales.of(history.symbols());
        List<Runnable> writes = new ArrayList<>();
        writes.add(() -> new TraceCsv(scales).writeRows(directory.resolve(TRACE_FILE_NAME), history.traces()));
        writes.add(() -> new EventsCsv().writeRows(directory.resolve(EVENTS_FILE_NAME), history.events()));
        if (!history.ledgers().isEmpty()) {
            writes.add(() -> writeLedgers(directory.resolve(VENUE_FILE_NAME), history.ledgers(), scales));
        }
        Tasks.runAll(writes, executor);
    }

    public static void writeLedgers(Path file, List<RowSource<VenueRow>> ledgers, SymbolScales scales) {
        new VenueCsv(scales)
                .writeRows(
                        file,
                        ledgers.stream()
                                .<RowSource<VenueRow>>map(ledger -> () -> new OrderFieldReader(ledger))
                                .toList());
    }

    private static <R> List<RowSource<R>> findSources(Path directory, String fileName, CsvFormat<R> format) {
        Path file = directory.resolve(fileName);
        if (Files.exists(file)) {
            return List.of(format.getSource(file));
        }
        List<Path> parts = listParts(directory, fileName);
        if (parts.isEmpty()) {
            throw new InvalidInputException(file + ": no such file, and no subdirectory has one");
        }
        return parts.stream().map(format::getSource).toList();
    }

    /** The day is partial if any host's recording of it is. */
    private static RunMetadata readMergedMetadata(Path directory) {
        RunMetadata metadata = MetadataJson.readMetadata(directory);
        boolean hasPartialPart = listParts(directory, MetadataJson.FILE_NAME).stream()
                .anyMatch(file ->
                        MetadataJson.readMetadata(file.resolveSibling("")).partialDay());
        return hasPartialPart ? metadata.withPartialDay() : metadata;
    }

    private static List<Path> listParts(Path directory, String fileName) {
        try (Stream<Path> children = Files.list(directory)) {
            return children.map(child -> child.resolve(fileName))
                    .filter(Files::exists)
                    .sorted()
                    .toList();
        } catch (IOException cause) {
            throw new InvalidInputException(directory, cause);
        }
    }
}
