package com.rakestone.config;

/** The protocol of a venue's sessions. Each has a module in {@code adapters}. */
public enum VenueProtocolName {
    SIMULATED,
    FIX
}
