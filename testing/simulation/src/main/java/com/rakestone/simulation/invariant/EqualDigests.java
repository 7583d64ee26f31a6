package com.rakestone.simulation.invariant;

import com.rakestone.engine.Engine;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import org.agrona.collections.Long2LongHashMap;

/** Every process of a group that is ever seen at an applied index has the same state digest there. */
final class EqualDigests implements Invariant {
    private final ReplicaGroup group;
    private final Long2LongHashMap digestsByIndex = new Long2LongHashMap(Long.MIN_VALUE);

    EqualDigests(ReplicaGroup group) {
        this.group = group;
    }

    @Override
    public void onStep() {
        for (GatewayNode replica : group.allGateways()) {
            if (replica.isRunning()) {
                Engine engine = replica.getEngine();
                long digest = engine.getDigest();
                long expectedDigest = digestsByIndex.put(engine.getAppliedIndex(), digest);
                if (expectedDigest != digestsByIndex.missingValue() && expectedDigest != digest) {
                    throw new AssertionError("DIGEST_MISMATCH: %s has digest %016x at index %d; expected %016x"
                            .formatted(replica, digest, engine.getAppliedIndex(), expectedDigest));
                }
            }
        }
    }
}
