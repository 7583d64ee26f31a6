package com.rakestone.protocol.reference;

/** From {@code minPrice} up to the next range, the magnitude of a price must be a multiple of {@code tickSize}. */
public record TickRange(long minPrice, long tickSize) {}
