package com.rakestone.gateway.session;

import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.session.link.SharedProbes;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Poller;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.concurrent.EpochNanoClock;

/**
 * What the sessions of one venue stage share.
 *
 * @param entries the queue to the sequencer
 * @param maxUnappliedReports for each session; the replication window counts a whole run as one entry
 * @param silenceTimeoutNs the silence after which a venue counts as unreachable
 * @param relayAddresses the replicas through which a primary may reach a venue
 * @param refusalHandler receives the venue's epoch when it refuses or fences this primary
 */
public record SessionContext(
        TransportContext transport,
        EpochNanoClock wallClock,
        BufferSizes bufferSizes,
        ChunkQueue entries,
        long maxUnappliedReports,
        long silenceTimeoutNs,
        List<InetSocketAddress> relayAddresses,
        LongConsumer refusalHandler,
        SharedProbes probes) {
    /** Returns the context of one session, whose sockets are attached to {@code view}. */
    SessionContext withPoller(Poller view) {
        return new SessionContext(
                transport.withPoller(view),
                wallClock,
                bufferSizes,
                entries,
                maxUnappliedReports,
                silenceTimeoutNs,
                relayAddresses,
                refusalHandler,
                probes);
    }
}
