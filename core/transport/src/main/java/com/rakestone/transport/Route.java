package com.rakestone.transport;

/** What a handshake opens. An initiator states any route but {@link #DIRECT} in a frame before its Hello. */
enum Route {
    DIRECT,

    /** A tunnel through the acceptor, which then forwards every byte. */
    TO_RELAY,

    /** A connection inside a tunnel. */
    RELAYED
}
