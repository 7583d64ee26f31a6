package com.rakestone.replication.election;

import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.metadata.MemberTable;
import java.util.function.Consumer;

/** What every role of a recovered replica works with. */
public record ElectionContext(
        ReplicaOptions options,
        TimeoutClock clock,
        Peers peers,
        ReplicatedLog log,
        Health health,
        Consumer<MemberTable> memberUpdater) {}
