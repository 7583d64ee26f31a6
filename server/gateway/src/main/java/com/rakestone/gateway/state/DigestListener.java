package com.rakestone.gateway.state;

/** Receives the state digest at indexes that are the same on every replica. */
@FunctionalInterface
public interface DigestListener {
    void onDigest(long index, long digest);
}
