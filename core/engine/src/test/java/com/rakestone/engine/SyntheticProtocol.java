package com.rakestone.engine;

/** The venues' protocol in a {@link SyntheticLoad}. */
public enum SyntheticProtocol {
    SIMULATED,
    FIX,
    OUCH
}
