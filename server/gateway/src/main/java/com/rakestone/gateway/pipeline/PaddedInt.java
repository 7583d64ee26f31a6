package com.rakestone.gateway.pipeline;

import org.agrona.BitUtil;

/** An int that shares its cache line with nothing else. Only one thread may use it. */
final class PaddedInt {
    private static final int VALUE_INDEX = BitUtil.CACHE_LINE_LENGTH / Integer.BYTES;

    private final int[] cells = new int[2 * VALUE_INDEX];

    PaddedInt(int value) {
        set(value);
    }

    int get() {
        return cells[VALUE_INDEX];
    }

    void set(int value) {
        cells[VALUE_INDEX] = value;
    }
}
