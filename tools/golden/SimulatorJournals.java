package com.rakestone.engine;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.EngineFixture.JournalEntry;
import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import com.rakestone.simulation.SeedRun;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.procedure.ProcedureRun;
import com.rakestone.storage.journal.Batch;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Collects the journals of one run of a release's seeded simulator, whose runs expose no cluster. It also compiles against
 * release 0.4.0, whose journals OracleTest reads.
 */
final class SimulatorJournals implements ClusterListener {
    /** For each group and index, the synced entry of each epoch. */
    private final Map<Integer, TreeMap<Long, TreeMap<Long, JournalEntry>>> entriesByGroup = new TreeMap<>();

    /** Takes the output directory, and then the seeds. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        for (int index = 1; index < arguments.length; index++) {
            for (VenueProtocolName protocol : VenueProtocolName.values()) {
                for (var journal : runSeed(Long.parseLong(arguments[index]), protocol).entrySet()) {
                    writeFile(Path.of(arguments[0], journal.getKey()), journal.getValue());
                }
            }
        }
    }

    private static void writeFile(Path path, List<JournalEntry> journal) throws IOException {
        Transcript transcript = new Transcript(path.getFileName().toString());
        Engine engine = new Engine(Capacities.MINIMAL, new MemoryHistory(), transcript);
        Function<JournalEntry, List<String>> applyEntry = entry -> {
            entry.applyAsBatch(engine);
            return transcript.drainLines(engine);
        };
        JournalFiles.writeFile(path, journal, 2, applyEntry, () -> Snapshots.takeSnapshot(engine));
    }

    /** Returns the journals by file name. The seed selects the layout, and between random faults and operators' procedures. */
    static Map<String, List<JournalEntry>> runSeed(long seed, VenueProtocolName protocol)
            throws ReflectiveOperationException {
        Layout layout = Layout.values()[(int) (seed % Layout.values().length)];
        SimulatorJournals journals = new SimulatorJournals();
        if (seed % 2 == 0) {
            ProcedureRun run = new ProcedureRun(new SplittableRandom(seed), layout, protocol, name -> {});
            journals.attachToRun(run);
            run.runProcedures();
        } else {
            SeedRun run = createSeedRun(seed, layout, protocol);
            journals.attachToRun(run);
            permitAccess(SeedRun.class.getDeclaredMethod("runPhases")).invoke(run);
        }
        Map<String, List<JournalEntry>> journalsByName = new TreeMap<>();
        journals.entriesByGroup.forEach((groupId, entries) -> {
            List<JournalEntry> journal = selectJournal(entries);
            // Transcript reads every session of a file named "fix" as a FIX session.
            boolean isMixed = protocol == VenueProtocolName.FIX
                    && journal.stream().anyMatch(entry -> Frame.getType(entry.frame(), 0) == ReportRunEntryDecoder.TEMPLATE_ID);
            String kind = isMixed ? "mixed" : protocol.name().toLowerCase(Locale.ROOT);
            journalsByName.put("seed-%d-%s-group-%d.txt.gz".formatted(seed, kind, groupId), journal);
        });
        return journalsByName;
    }

    /** Release 0.4.0 has two flags instead of the protocol and the variant. */
    private static SeedRun createSeedRun(long seed, Layout layout, VenueProtocolName protocol)
            throws ReflectiveOperationException {
        Constructor<?> constructor = permitAccess(SeedRun.class.getDeclaredConstructors()[0]);
        Object[] variants = constructor.getParameterTypes()[3].getEnumConstants();
        boolean isFix = protocol == VenueProtocolName.FIX;
        boolean hasScheduledResets = isFix && seed % 8 == 1;
        if (variants == null) {
            return (SeedRun) constructor.newInstance(seed, layout, isFix, hasScheduledResets);
        }
        boolean hasImports = protocol != VenueProtocolName.SIMULATED && seed % 4 == 3;
        return (SeedRun) constructor.newInstance(seed, layout, protocol, variants[hasImports ? 2 : hasScheduledResets ? 1 : 0]);
    }

    @Override
    public void onBatchSynced(GatewayNode gateway, Batch batch) {
        int offset = batch.getEntriesOffset();
        for (long index = batch.getFirstIndex(); index <= batch.getLastIndex(); index++) {
            byte[] frame = new byte[Frame.getFrameLength(batch.getBuffer(), offset)];
            batch.getBuffer().getBytes(offset, frame);
            offset += frame.length;
            entriesByGroup
                    .computeIfAbsent(gateway.getGroupId(), groupId -> new TreeMap<>())
                    .computeIfAbsent(index, unused -> new TreeMap<>())
                    .put(
                            batch.getEpoch(),
                            new JournalEntry(
                                    batch.getEpoch(),
                                    index,
                                    batch.getJournalTimeNs(),
                                    batch.getWallClockTimeNs(),
                                    new UnsafeBuffer(frame)));
        }
    }

    /** Walks back from the last entry of the highest epoch. Each entry follows that of the highest epoch not above its own. */
    private static List<JournalEntry> selectJournal(TreeMap<Long, TreeMap<Long, JournalEntry>> entries) {
        long epoch = entries.values().stream().mapToLong(TreeMap::lastKey).max().orElseThrow();
        List<JournalEntry> journal = new ArrayList<>();
        for (TreeMap<Long, JournalEntry> entriesByEpoch : entries.descendingMap().values()) {
            if (!journal.isEmpty() || entriesByEpoch.containsKey(epoch)) {
                epoch = entriesByEpoch.floorKey(epoch);
                journal.add(entriesByEpoch.get(epoch));
            }
        }
        Collections.reverse(journal);
        return journal;
    }

    private void attachToRun(Object run) throws ReflectiveOperationException {
        ((SimulatedCluster) permitAccess(run.getClass().getDeclaredField("cluster")).get(run)).addListener(this);
    }

    private static <T extends AccessibleObject> T permitAccess(T member) {
        member.setAccessible(true);
        return member;
    }
}
