package com.rakestone.transport.memory;

/** Sees the bytes of one direction of a simulated connection. */
public interface StreamObserver {
    StreamObserver NONE = new StreamObserver() {};

    /** Returns the observer of the direction from the acceptor, given that of the direction from the initiator. */
    default StreamObserver createReverseObserver() {
        return NONE;
    }

    /** The source host has written these bytes to its socket. */
    default void onWrite(byte[] bytes) {}

    /** The destination host has read the next {@code byteCount} bytes from its socket. */
    default void onRead(int byteCount) {}
}
