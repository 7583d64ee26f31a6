package com.rakestone.legacy.v4.protocol.reference;

/** An account's position in one symbol at the start of a trading day. A short position is negative. */
public record OpeningPosition(String account, String symbol, long position) {}
