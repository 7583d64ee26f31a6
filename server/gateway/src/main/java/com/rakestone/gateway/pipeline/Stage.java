package com.rakestone.gateway.pipeline;

/** A group of agents that always share a thread. Several stages may share one too. */
public enum Stage {
    /** Strategy connections. There may be several instances. */
    STRATEGY,
    /** The sequencer and replication. */
    SEQUENCER,
    /** The state machine. */
    ENGINE,
    /** The venue adapters and their sockets. There may be several instances. */
    VENUE,
    /** Stores the events and encodes them for the strategy stages. */
    EVENTS,
    /** Synced journal writes. Blocks on the disk. */
    JOURNAL,
    /** Segments, snapshots and journal reads. Blocks on the disk. */
    STORAGE,
    /** Archives. Blocks on their volume. */
    ARCHIVE,
    /** Event files and reads of old events. Blocks on the disk. */
    HISTORY,
    /** Searches for client order IDs in memory and mapped files. There is one instance for each strategy stage. */
    LOOKUP,
    /** The searches for client order IDs that block on the disk. There are several instances. */
    DISK_LOOKUP,
    /** Forwards the connections of strategies to the primary, and those of the primary to venues. */
    RELAY,
    /** The handshakes of strategies. They share no thread with {@link #ADMIN}, so that they never delay a kill. */
    ACCEPTOR,
    /** Admin connections. */
    ADMIN
}
