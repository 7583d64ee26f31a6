package com.rakestone.bench.spool;

import com.rakestone.bench.support.Io;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The temporary directory of a load run: a compact file of requests and one of events for each strategy. */
public record Spool(Path directory) {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    /** A request and its two events and its two ledger rows, with random IDs, and a margin. */
    private static final long MAX_BYTES_PER_REQUEST = 150;

    /**
     * Creates a spool in shared memory, where it does not compete with the journals for the disk, if it needs at most a
     * third of the space there. Otherwise it is created in {@code fallbackDirectory}.
     */
    public static Spool create(long requestCount, Path fallbackDirectory) {
        boolean fitsInMemory = Files.isWritable(SHARED_MEMORY)
                && requestCount * MAX_BYTES_PER_REQUEST < SHARED_MEMORY.toFile().getUsableSpace() / 3;
        Path parent = fitsInMemory ? SHARED_MEMORY : fallbackDirectory;
        return new Spool(Io.call(() -> Files.createTempDirectory(Files.createDirectories(parent), "rakestone-spool-")));
    }

    /** Writes the request files. */
    public TraceSummary splitTrace(RowSource<TraceRow> trace) {
        return TraceSplitter.splitTrace(trace, id -> Io.call(() -> Files.newOutputStream(getRequestFile(id))));
    }

    /** Replaces a strategy's request file with one whose rows {@code editor} has changed, in order. */
    public void rewriteRequests(int strategyId, List<String> names, Consumer<TraceRow> editor) {
        byte[] original = Io.call(() -> Files.readAllBytes(getRequestFile(strategyId)));
        Map<String, Integer> indexes =
                IntStream.range(0, names.size()).boxed().collect(Collectors.toMap(names::get, index -> index));
        try (RequestReader reader = new RequestReader(new ByteArrayInputStream(original), strategyId, names);
                RequestWriter writer = new RequestWriter(
                        Io.call(() -> Files.newOutputStream(getRequestFile(strategyId))),
                        name -> Objects.requireNonNull(indexes.get(name)))) {
            TraceRow edited = new TraceRow();
            for (TraceRow row = reader.readRow(); row != null; row = reader.readRow()) {
                editor.accept(edited.copyFrom(row));
                writer.writeRow(edited);
            }
        }
    }

    public InputStream openRequestFile(int strategyId) {
        return Io.call(() -> Files.newInputStream(getRequestFile(strategyId)));
    }

    public OutputStream createEventFile(int strategyId) {
        return Io.call(() -> Files.newOutputStream(
                getEventFile(strategyId), StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC));
    }

    public OutputStream createSendSampleFile(int strategyId) {
        return Io.call(() -> Files.newOutputStream(getSendSampleFile(strategyId)));
    }

    public void readSendSamples(int strategyId, Consumer<SendSample> consumer) {
        try (RecordReader records =
                new RecordReader(Io.call(() -> Files.newInputStream(getSendSampleFile(strategyId))))) {
            while (records.hasRecord()) {
                consumer.accept(
                        new SendSample(records.getLong(), records.getInt(), records.getLong(), records.getLong()));
            }
        }
    }

    public RowSource<TraceRow> getRequests(int strategyId, TraceSummary summary) {
        return () -> new RequestReader(openRequestFile(strategyId), strategyId, summary.names());
    }

    /** Returns a strategy's events, with {@code clockOffsetNs} added to their receive times. */
    public RowSource<EventRow> getEvents(int strategyId, long clockOffsetNs) {
        return () -> new EventReader(
                Io.call(() -> Files.newInputStream(getEventFile(strategyId))), strategyId, clockOffsetNs);
    }

    private Path getRequestFile(int strategyId) {
        return directory.resolve("requests-" + strategyId);
    }

    private Path getSendSampleFile(int strategyId) {
        return directory.resolve("send-samples-" + strategyId);
    }

    private Path getEventFile(int strategyId) {
        return directory.resolve("events-" + strategyId);
    }
}
