package com.rakestone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;

/**
 * Writes golden journals into the directory that its first argument names: those of the generators in this directory or,
 * if seeds follow, those of the simulator's runs. It runs on a released build.
 */
final class JournalRecorder {
    private static final int SNAPSHOT_COUNT = 6;

    private JournalRecorder() {}

    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        Path directory = Path.of(arguments[0]);
        if (arguments.length == 1) {
            writeGeneratedFiles(directory);
        }
        for (int index = 1; index < arguments.length; index++) {
            for (VenueProtocolName protocol : VenueProtocolName.values()) {
                writeSimulatorFiles(directory, Long.parseLong(arguments[index]), protocol);
            }
        }
    }

    private static void writeSimulatorFiles(Path directory, long seed, VenueProtocolName protocol)
            throws IOException, ReflectiveOperationException {
        for (var journal : SimulatorJournals.runSeed(seed, protocol).entrySet()) {
            // Transcript reads every session of a file named "fix" as a FIX session.
            boolean isMixed = protocol == VenueProtocolName.FIX
                    && journal.getValue().stream()
                            .anyMatch(entry -> Frame.getType(entry.frame(), 0) == ReportRunEntryDecoder.TEMPLATE_ID);
            String name = "seed-%d-%s-group-%d.txt.gz"
                    .formatted(seed, isMixed ? "mixed" : protocol.name().toLowerCase(Locale.ROOT), journal.getKey());
            writeFile(directory.resolve(name), journal.getValue(), 2);
        }
    }

    private static void writeGeneratedFiles(Path directory) throws IOException {
        for (int seed = 1; seed <= 2; seed++) {
            writeFile(directory.resolve("shared-" + seed + ".txt.gz"), runSingleGroup(seed).journal, SNAPSHOT_COUNT);
        }
        GroupsFixture groups = runFourGroups();
        for (int groupId = 1; groupId <= 2; groupId++) {
            writeFile(directory.resolve("per-venue-" + groupId + ".txt.gz"), groups.getGroup(groupId).journal, SNAPSHOT_COUNT);
        }
        for (int seed = 1; seed <= 6; seed++) {
            writeFile(directory.resolve("fix-" + seed + ".txt.gz"), new RandomFixSession(seed).runScenario().journal, 3);
        }
        writeFile(directory.resolve("many-orders.txt.gz"), runManyOrders().journal, 1);
        writeFile(directory.resolve("many-symbols.txt.gz"), ManySymbols.runScenario().journal, 2);
    }

    /** Has more orders than one step of a revaluation or a kill covers. */
    private static EngineFixture runManyOrders() {
        EngineFixture fixture = new EngineFixture();
        for (int id = 1; id <= 4200; id++) {
            fixture.submitOrder(TestOrder.sell(id, 1, 20));
        }
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 22, 1, 1, 5000))));
        fixture.getExposure();
        fixture.finishPendingWork();
        fixture.cancelAll(1, 5000);
        return fixture;
    }

    private static EngineFixture runSingleGroup(int seed) {
        EngineFixture fixture = new EngineFixture();
        RandomInputs inputs = new RandomInputs(
                fixture, EngineFixture.createTopology(Capacities.DEFAULTS), new SplittableRandom(seed));
        for (int step = 1; step < 5000; step++) {
            inputs.runStep();
            if (step % 900 == 0) {
                inputs.rollDay();
            }
        }
        return fixture;
    }

    private static GroupsFixture runFourGroups() {
        GroupsFixture groups = new GroupsFixture();
        SplittableRandom random = new SplittableRandom(3);
        List<RandomInputs> inputs = GroupsFixture.GROUP_IDS.stream()
                .map(id -> new RandomInputs(
                        groups.getGroup(id), GroupsFixture.createTopology(id, GroupsFixture.GROUP_IDS), random))
                .toList();
        for (int step = 1; step < 4000; step++) {
            inputs.get(random.nextInt(random.nextInt(4) == 0 ? 4 : 2)).runStep();
            int memberId = random.nextInt(2, 5);
            deliverNewMessages(groups, GroupsFixture.HOME, memberId);
            deliverNewMessages(groups, memberId, GroupsFixture.HOME);
            if (step % 1000 == 0) {
                inputs.forEach(RandomInputs::rollDay);
            }
        }
        return groups;
    }

    private static void deliverNewMessages(GroupsFixture groups, int sourceId, int targetId) {
        long lastNumber = groups.getGroup(sourceId).engine.getAllocationOutbox().getLastNumber(targetId);
        if (lastNumber > groups.getGroup(targetId).engine.getAllocationOutbox().getReceivedNumber(sourceId)) {
            groups.deliverMessages(sourceId, targetId, Integer.MAX_VALUE);
            groups.deliverMessages(targetId, sourceId, 1);
        }
    }

    private static void writeFile(Path path, List<EngineFixture.JournalEntry> journal, int snapshotCount)
            throws IOException {
        Transcript transcript = new Transcript(path.getFileName().toString());
        Engine engine = new Engine(Capacities.MINIMAL, new MemoryHistory(), transcript);
        List<String> snapshots = new ArrayList<>();
        int entryCount = journal.size();
        HexFormat hex = HexFormat.of();
        try (PrintStream output = new PrintStream(new GZIPOutputStream(Files.newOutputStream(path)), false, UTF_8)) {
            for (EngineFixture.JournalEntry entry : journal) {
                entry.applyAsBatch(engine);
                String frame = hex.formatHex(entry.frame().byteArray());
                output.printf("entry %d %d %d %s%n", entry.epoch(), entry.journalTimeNs(), entry.wallClockNs(), frame);
                transcript.drainLines(engine).forEach(output::println);
                if ((entryCount - entry.index()) % (entryCount / snapshotCount) == 0) {
                    snapshots.add("snapshot " + entry.index() + " " + hex.formatHex(Snapshots.takeSnapshot(engine)));
                }
            }
            snapshots.forEach(output::println);
        }
    }
}
