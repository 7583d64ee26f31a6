package com.rakestone.simulation;

import com.rakestone.ouchvenue.OuchFrames;
import com.rakestone.protocol.Frame;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.journal.Batch;
import org.agrona.DirectBuffer;

/** Hashes the time, the sender and every byte of each frame between nodes and of each synced batch. */
final class RunHash implements ClusterListener {
    private final SimulatedCluster cluster;
    private final Checksum checksum = new Checksum();
    private long hash;

    RunHash(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    long getValue() {
        return hash;
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        int headerLength = switch (frame.schema()) {
            case FIX -> 0;
            case OUCH, SOUP -> OuchFrames.HEADER_LENGTH;
            default -> Frame.HEADER_LENGTH;
        };
        addBytes(frame.source(), frame.buffer(), frame.offset() - headerLength, frame.length() + headerLength);
    }

    @Override
    public void onBatchSynced(GatewayNode gateway, Batch batch) {
        addBytes(gateway, batch.getBuffer(), batch.getOffset(), batch.getLength());
    }

    private void addBytes(Node node, DirectBuffer buffer, int offset, int length) {
        addValue(cluster.getTimeNs());
        addValue(node.getHost().hashCode());
        addValue(checksum.compute(buffer, offset, length));
    }

    private void addValue(long value) {
        hash = Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29);
    }
}
