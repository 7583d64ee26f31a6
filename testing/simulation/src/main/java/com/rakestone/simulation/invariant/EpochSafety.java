package com.rakestone.simulation.invariant;

import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRequestDecoder;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.WireFrame;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** No epoch is led twice, and a replica's disk holds its promise when it requests or grants a vote. */
final class EpochSafety implements Invariant {
    private final ReplicaGroup group;
    private final LongHashSet ledEpochs = new LongHashSet();
    private final Long2LongHashMap epochsByGatewayIndex = new Long2LongHashMap(-1);

    EpochSafety(ReplicaGroup group) {
        this.group = group;
    }

    @Override
    public void onStep() {
        for (int index = 0; index < group.allGateways().size(); index++) {
            GatewayNode gateway = group.allGateways().get(index);
            long epoch = gateway.getPrimaryEpoch();
            if (epochsByGatewayIndex.put(index, epoch) != epoch && epoch != 0 && !ledEpochs.add(epoch)) {
                throw new AssertionError("EPOCH_LED_TWICE: " + gateway + " leads epoch " + epoch + " again");
            }
        }
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (frame.source() instanceof GatewayNode voter && voter.getGroupId() == group.id()) {
            if (frame.hasType(WireFrame.Schema.REPLICATION, VoteGrantDecoder.TEMPLATE_ID)) {
                requireStoredPromise(
                        voter, frame.decodeBody(new VoteGrantDecoder()).epoch());
            } else if (frame.hasType(WireFrame.Schema.REPLICATION, VoteRequestDecoder.TEMPLATE_ID)) {
                requireStoredPromise(
                        voter, frame.decodeBody(new VoteRequestDecoder()).epoch());
            }
        }
    }

    private static void requireStoredPromise(GatewayNode voter, long epoch) {
        long syncedEpoch = voter.getDisk().readSyncedPromise(voter.getIdentity().toReplicaIdentity());
        if (syncedEpoch < epoch) {
            throw new AssertionError(
                    "UNSYNCED_PROMISE: %s voted in epoch %d with epoch %d synced".formatted(voter, epoch, syncedEpoch));
        }
    }
}
