package com.rakestone.engine;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.rakestone.engine.EngineFixture.JournalEntry;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** Writes golden journals into the directory that its argument names: the generators', and some of the simulator's. */
final class JournalRecorder {
    private static final int SNAPSHOT_COUNT = 3;

    private JournalRecorder() {}

    public static void main(String[] arguments) throws IOException {
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
        Path directory = Path.of(arguments[0]);
        writeGeneratedFiles(directory);
        JournalSelection.writeFiles(directory);
    }

    /** Applies the journal as a replica does, which starts with the frozen engine. */
    static void writeFile(Path path, List<JournalEntry> journal, int snapshotCount) throws IOException {
        GoldenReplay replay = new GoldenReplay(path.getFileName().toString());
        Function<JournalEntry, List<String>> applyEntry = entry -> replay.applyStep(new Step(
                entry.epoch(), entry.index(), entry.journalTimeNs(), entry.wallClockNs(), entry.frame().byteArray(), List.of()));
        JournalFiles.writeFile(path, journal, snapshotCount, applyEntry, replay::takeSnapshot);
    }

    private static void writeGeneratedFiles(Path directory) throws IOException {
        writeFile(directory.resolve("shared-1.txt.gz"), runSingleGroup(1).journal, SNAPSHOT_COUNT);
        GroupsFixture groups = runFourGroups();
        for (int groupId = 1; groupId <= 2; groupId++) {
            writeFile(directory.resolve("per-venue-" + groupId + ".txt.gz"), groups.getGroup(groupId).journal, SNAPSHOT_COUNT);
        }
        for (int seed = 1; seed <= 3; seed++) {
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
}
