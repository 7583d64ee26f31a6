package com.rakestone.engine;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.EngineFixture.JournalEntry;
import com.rakestone.protocol.Frame;
import com.rakestone.simulation.SeedRun;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.procedure.ProcedureRun;
import com.rakestone.storage.journal.Batch;
import java.lang.reflect.AccessibleObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Collects the journals of one run of a release's seeded simulator, whose runs expose no cluster. */
final class SimulatorJournals implements ClusterListener {
    /** For each group and index, the synced entry of each epoch. */
    private final Map<Integer, TreeMap<Long, TreeMap<Long, JournalEntry>>> entriesByGroup = new TreeMap<>();

    /** The seed selects the layout, and between random faults and operators' procedures. */
    static Map<Integer, List<JournalEntry>> runSeed(long seed, VenueProtocolName protocol)
            throws ReflectiveOperationException {
        Layout layout = Layout.values()[(int) (seed % Layout.values().length)];
        SimulatorJournals journals = new SimulatorJournals();
        if (seed % 2 == 0) {
            ProcedureRun run = new ProcedureRun(new SplittableRandom(seed), layout, protocol, name -> {});
            journals.attachToRun(run);
            run.runProcedures();
        } else {
            boolean isFix = protocol == VenueProtocolName.FIX;
            SeedRun run = permitAccess(
                            SeedRun.class.getDeclaredConstructor(long.class, Layout.class, boolean.class, boolean.class))
                    .newInstance(seed, layout, isFix, isFix && seed % 8 == 1);
            journals.attachToRun(run);
            permitAccess(SeedRun.class.getDeclaredMethod("runPhases")).invoke(run);
        }
        Map<Integer, List<JournalEntry>> journalsByGroup = new TreeMap<>();
        journals.entriesByGroup.forEach((groupId, entries) -> journalsByGroup.put(groupId, selectJournal(entries)));
        return journalsByGroup;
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
