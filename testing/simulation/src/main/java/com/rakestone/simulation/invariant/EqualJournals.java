package com.rakestone.simulation.invariant;

import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.OfflineJournalReader;
import org.agrona.collections.Long2LongHashMap;

/** The audit trail is the same on every replica: where two archives or journals hold an index, its batch is equal. */
record EqualJournals(ReplicaGroup group) implements Invariant {
    @Override
    public void checkSettledState() {
        Long2LongHashMap checksumsByIndex = new Long2LongHashMap(Long.MIN_VALUE);
        Checksum checksum = new Checksum();
        for (GatewayNode replica :
                group.replicas().stream().filter(Node::isRunning).toList()) {
            Disk files = replica.getDisk().getFiles();
            OfflineJournalReader.read(files, files, 1, batch -> {
                long actual = checksum.compute(batch.getBuffer(), batch.getOffset(), batch.getLength());
                for (long index = batch.getFirstIndex(); index <= batch.getLastIndex(); index++) {
                    long expected = checksumsByIndex.put(index, actual);
                    if (expected != checksumsByIndex.missingValue() && expected != actual) {
                        throw new AssertionError(
                                "JOURNAL_MISMATCH: " + replica + " differs from a peer at index " + index);
                    }
                }
                return true;
            });
        }
    }
}
