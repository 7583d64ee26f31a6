package com.rakestone.gateway.session;

/** How a venue keeps a deposed primary from repeating a request, or from delivering one that its successor gave up. */
public enum FencingModel {
    /**
     * A logon stops every earlier connection, unread bytes included, and its reply has the last request received. Later
     * requests are proven unsent, so the gateway may end their orders without the venue.
     */
    EPOCH,

    /**
     * The venue consumes each journal-assigned number once, whichever connection carries it. Nothing proves a numbered
     * request unsent, so only a report ends its order.
     */
    SEQUENCE_NUMBER
}
