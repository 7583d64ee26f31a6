package com.rakestone.bench.activity;

/** What the cluster was doing when a request was due. Where activities overlap, the later constant applies. */
public enum Activity {
    NONE,
    /** A gateway writes a snapshot. */
    SNAPSHOT,
    /** An observer replays a strategy's events from sequence 1. */
    REPLAY,
    /** A gateway starts from its own data and catches up. */
    RESTART,
    /** A gateway starts from an empty or old data directory and catches up. */
    REBUILD,
    /** Any other part of a fault. */
    FAULT
}
