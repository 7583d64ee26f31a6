package com.rakestone.cli.inspect;

import com.rakestone.admin.AdminJson;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Frame;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.JournalVisitor;
import com.rakestone.storage.journal.OfflineJournalReader;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code rakestone journal dump}. */
@Command(name = "dump", description = "Print one line per entry. The last entries may be uncommitted.")
final class JournalDumpCommand extends BaseCommand {
    private static final int OUTPUT_CHUNK_LENGTH = 64 * 1024;

    @Mixin
    final DataOptions data = new DataOptions();

    @Option(
            names = "--from",
            paramLabel = "INDEX",
            converter = Converters.Count.class,
            description = "The first index.")
    long firstIndex = 1;

    @Option(names = "--to", paramLabel = "INDEX", converter = Converters.Count.class, description = "The last index.")
    long lastIndex = Long.MAX_VALUE;

    @Option(
            names = "--type",
            paramLabel = "NAME",
            split = ",",
            description = "Only these entry types, such as CommandEntry.")
    Set<String> typeNames = new HashSet<>();

    @Option(names = "--json", description = "Print one JSON object per line.")
    boolean isJson;

    private final StringBuilder unwrittenLines = new StringBuilder();
    private boolean hasMatch;

    @Override
    public Integer call() {
        EntryDecoder decoder = new EntryDecoder();
        Set<String> knownNames =
                IntStream.range(0, 256).mapToObj(decoder::getTypeName).collect(Collectors.toSet());
        if (!knownNames.containsAll(typeNames)) {
            throw new InvalidInputException("--type " + typeNames + " names an unknown entry type");
        }
        JournalSummary summary = OfflineJournalReader.read(
                data.openDataDisk(), data.openArchiveDisk(), firstIndex, new JournalVisitor() {
                    @Override
                    public boolean onBatch(Batch batch) {
                        formatBatch(batch, decoder);
                        return batch.getLastIndex() < lastIndex
                                && (unwrittenLines.length() < OUTPUT_CHUNK_LENGTH || writeLines());
                    }

                    @Override
                    public void onProgress(int fileCount, int totalFileCount) {
                        // Without a filter, the output itself shows the progress.
                        if (writeLines() && !typeNames.isEmpty()) {
                            JournalCommand.printProgress(getErrorOutput(), fileCount, totalFileCount);
                        }
                    }
                });
        boolean isOutputOpen = writeLines();
        List<String> problems = JournalCommand.listProblems(summary, firstIndex);
        if (isOutputOpen
                && lastIndex != Long.MAX_VALUE
                && summary.entryCount() > 0
                && summary.last().index() < lastIndex) {
            problems.add("The journal ends at index " + summary.last().index() + ", before --to " + lastIndex);
        } else if (!hasMatch && problems.isEmpty()) {
            problems.add("No entry matches --from, --to and --type");
        }
        problems.forEach(problem -> getErrorOutput().println("rakestone: " + problem));
        return problems.isEmpty() ? ExitCodes.DONE : ExitCodes.REFUSED;
    }

    /** Returns false if the output is closed. */
    private boolean writeLines() {
        getOutput().append(unwrittenLines);
        unwrittenLines.setLength(0);
        return !getOutput().checkError();
    }

    private void formatBatch(Batch batch, EntryDecoder decoder) {
        DirectBuffer buffer = batch.getBuffer();
        int offset = batch.getEntriesOffset();
        for (long index = batch.getFirstIndex(); index <= Math.min(lastIndex, batch.getLastIndex()); index++) {
            String typeName = decoder.getTypeName(Frame.getType(buffer, offset));
            if (index >= firstIndex && (typeNames.isEmpty() || typeNames.contains(typeName))) {
                formatEntry(new Entry(
                        index,
                        batch.getEpoch(),
                        batch.getJournalTimeNs(),
                        Instant.EPOCH.plusNanos(batch.getWallClockTimeNs()),
                        typeName,
                        decoder.decodeFields(buffer, offset)));
            }
            offset += Frame.getFrameLength(buffer, offset);
        }
    }

    private void formatEntry(Entry entry) {
        hasMatch = true;
        unwrittenLines
                .append(
                        isJson
                                ? AdminJson.MAPPER.writeValueAsString(entry)
                                : entry.index() + " epoch=" + entry.epoch() + " " + entry.time() + " " + entry.type()
                                        + " " + entry.fields())
                .append('\n');
    }

    record Entry(long index, long epoch, long journalTimeNs, Instant time, String type, JsonNode fields) {}
}
