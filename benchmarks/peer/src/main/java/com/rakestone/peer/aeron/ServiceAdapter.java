package com.rakestone.peer.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import org.agrona.DirectBuffer;

/** A clustered service without snapshots or timers. */
public abstract class ServiceAdapter implements ClusteredService {
    /** Retries while the session is back-pressured. Returns false if it is not connected. */
    protected static boolean sendMessage(ClientSession session, DirectBuffer buffer, int offset, int length) {
        long result = session.offer(buffer, offset, length);
        while (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
            Thread.onSpinWait();
            result = session.offer(buffer, offset, length);
        }
        return result > 0;
    }

    @Override
    public void onStart(Cluster cluster, Image snapshotImage) {}

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTakeSnapshot(ExclusivePublication snapshotPublication) {}

    @Override
    public void onRoleChange(Cluster.Role role) {}

    @Override
    public void onTerminate(Cluster cluster) {}
}
