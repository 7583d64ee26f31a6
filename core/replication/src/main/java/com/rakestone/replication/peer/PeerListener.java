package com.rakestone.replication.peer;

/** Receives the changes of each peer's connection. */
public interface PeerListener {
    /** The connection is authenticated, and no frame has been sent on it. */
    void onConnectionOpened(Peer peer);

    /** A connection whose handshake was complete has closed. */
    void onDisconnected(Peer peer);
}
