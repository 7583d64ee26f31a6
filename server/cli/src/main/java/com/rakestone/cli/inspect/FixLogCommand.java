package com.rakestone.cli.inspect;

import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.fix.Framing;
import com.rakestone.gateway.adapters.fix.log.LineType;
import com.rakestone.gateway.adapters.fix.log.LogLine;
import com.rakestone.gateway.adapters.fix.log.LogReader;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.ShortOrderIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone fix-log}. */
@Command(name = "fix-log", description = "Search the raw FIX messages that the replicas have logged on this host.")
public final class FixLogCommand extends BaseCommand {
    private static final int OUTPUT_CHUNK_LENGTH = 64 * 1024;
    private static final Instant MAX_TIME = Instant.EPOCH.plusNanos(Long.MAX_VALUE);

    /** ClOrdID, OrigClOrdID and BusinessRejectRefID. */
    private static final int[] ID_TAGS = {11, 41, 379};

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "Instead of gateway.fix_log_directory: a copy of it, or of one replica's directory in it.")
    @Nullable
    Path directory;

    @Option(names = "--session", paramLabel = "ID", split = ",", description = "Only these sessions.")
    Set<Integer> sessionIds = new HashSet<>();

    @Option(names = "--from", paramLabel = "TIME", description = "The first time, such as 2027-01-11T14:30:00Z.")
    Instant startTime = Instant.EPOCH;

    @Option(names = "--to", paramLabel = "TIME", description = "The last time.")
    Instant endTime = MAX_TIME;

    @Option(
            names = "--field",
            paramLabel = "TAG=VALUE",
            description = "Only messages with this field, such as 35=8. If it is repeated, with all of them.")
    List<String> fields = new ArrayList<>();

    @Option(names = "--strategy", paramLabel = "ID", description = "Only messages that name this strategy's requests.")
    @Nullable
    Integer strategyId;

    @Option(
            names = "--id",
            paramLabel = "ID",
            converter = Converters.Count.class,
            description = "With --strategy: only messages that name this client order ID.")
    @Nullable
    Long clientOrderId;

    @Option(names = "--raw", description = "Separate the fields with SOH instead of a vertical bar.")
    boolean isRaw;

    private record Cursor(LogReader reader, LogLine line) {}

    private final StringBuilder unwrittenLines = new StringBuilder();
    private final FixOrderId id = new FixOrderId();

    @Override
    public Integer call() {
        checkOptions();
        Path root = directory == null ? getConfiguredDirectory(configuration.get()) : directory;
        List<LogReader> readers = new ArrayList<>();
        try (Stream<Path> paths = Files.list(root)) {
            for (Path path : Stream.concat(
                            Stream.of(root), paths.filter(Files::isDirectory).sorted())
                    .toList()) {
                readers.add(new LogReader(path, startTime, this::printProblem));
            }
            if (printMatches(readers)) {
                return ExitCodes.DONE;
            }
            printProblem("no line in " + root + " matches");
            return ExitCodes.REFUSED;
        } catch (IOException cause) {
            throw new InvalidInputException(root, cause);
        } finally {
            CloseHelper.closeAll(readers);
        }
    }

    private void checkOptions() {
        if (startTime.isBefore(Instant.EPOCH) || endTime.isBefore(startTime) || endTime.isAfter(MAX_TIME)) {
            throw new InvalidInputException(
                    "--from " + startTime + " and --to " + endTime + " are no range within the years 1970 to 2261");
        }
        if (clientOrderId != null && strategyId == null) {
            throw new InvalidInputException("--id " + clientOrderId + " needs --strategy");
        }
        for (String field : fields) {
            if (!field.matches("[1-9]\\d*=.+")) {
                throw new InvalidInputException("--field " + field + " is not in the format TAG=VALUE");
            }
        }
    }

    private static Path getConfiguredDirectory(ClusterConfiguration cluster) {
        return cluster.gateway()
                .fixLogDirectory()
                .orElseThrow(() ->
                        new InvalidInputException("no FIX log is written, because gateway.fix_log_directory is unset"));
    }

    /** Each primary in turn has written a part of the log, so the replicas' lines are merged by time. */
    private boolean printMatches(List<LogReader> readers) throws IOException {
        Queue<Cursor> cursors =
                new PriorityQueue<>(Comparator.comparing(cursor -> cursor.line().time()));
        for (LogReader reader : readers) {
            addNextLine(reader, cursors);
        }
        String start = LogLine.formatTime(startTime);
        String end = LogLine.formatTime(endTime);
        boolean hasMatch = false;
        while (!cursors.isEmpty() && (unwrittenLines.length() < OUTPUT_CHUNK_LENGTH || writeLines())) {
            Cursor cursor = cursors.remove();
            LogLine line = cursor.line();
            boolean isInRange = line.time().compareTo(start) >= 0 && line.time().compareTo(end) <= 0;
            if (isInRange && isOfSelectedSession(line)) {
                hasMatch |= tryPrintLine(line);
            }
            addNextLine(cursor.reader(), cursors);
        }
        writeLines();
        return hasMatch;
    }

    private static void addNextLine(LogReader reader, Queue<Cursor> cursors) throws IOException {
        LogLine line = reader.readLine();
        if (line != null) {
            cursors.add(new Cursor(reader, line));
        }
    }

    private boolean isOfSelectedSession(LogLine line) {
        return sessionIds.isEmpty() || line.sessionId() == 0 || sessionIds.contains(line.sessionId());
    }

    /** A lost message may have matched, so a loss is reported whatever the filters. */
    private boolean tryPrintLine(LogLine line) {
        if (line.type() == LineType.LOST) {
            printProblem("messages are missing: " + line);
            return false;
        }
        if (!fields.stream().allMatch(line::hasField) || (strategyId != null && !namesRequest(line, strategyId))) {
            return false;
        }
        unwrittenLines
                .append(isRaw ? line.toString() : line.toString().replace((char) Framing.SEPARATOR, '|'))
                .append('\n');
        return true;
    }

    private boolean namesRequest(LogLine line, int selectedStrategyId) {
        return IntStream.of(ID_TAGS)
                .anyMatch(tag -> id.tryParse(ShortOrderIds.expandId(line.findValue(tag)))
                        && id.getStrategyId() == selectedStrategyId
                        && (clientOrderId == null || id.getClientOrderId() == clientOrderId));
    }

    /** Returns false if the output is closed. */
    private boolean writeLines() {
        getOutput().append(unwrittenLines);
        unwrittenLines.setLength(0);
        return !getOutput().checkError();
    }

    private void printProblem(String problem) {
        getErrorOutput().println("rakestone: " + problem);
    }
}
