package com.rakestone.replication;

import com.rakestone.storage.Storage;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.transport.TransportContext;
import org.agrona.concurrent.EpochNanoClock;

/**
 * The resources of a replica. The caller opens and closes them, polls the transport's poller and runs the storage
 * agents.
 *
 * @param transport also supplies the monotonic clock and the incarnation ID
 */
public record ReplicaContext(
        TransportContext transport, EpochNanoClock wallClock, Storage storage, SyncMarker syncMarker) {}
