package com.rakestone.fixvenue;

import java.util.stream.Stream;

/** Decoded requests of any sessions, in their order of arrival. The market overlaps their cache misses. */
final class RequestBatch {
    static final int CAPACITY = 32;

    final FixRequest[] requests =
            Stream.generate(FixRequest::new).limit(CAPACITY).toArray(FixRequest[]::new);
    final int[] sessionIds = new int[CAPACITY];
    final long[] arrivalTimesNs = new long[CAPACITY];
    int size;
}
