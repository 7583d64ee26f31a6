package com.rakestone.eventstore;

import java.util.random.RandomGenerator;

/** The ways in which a strategy chooses client order IDs. A pattern may repeat an ID, which makes a retry. */
enum IdPattern {
    INCREASING,
    RANDOM,
    LOCALLY_SHUFFLED,
    TWO_COUNTERS,
    DECREASING,
    MOSTLY_INCREASING;

    long generateId(long requestNumber, RandomGenerator random) {
        return switch (this) {
            case INCREASING -> requestNumber;
            case RANDOM -> random.nextLong(Long.MAX_VALUE) + 1;
            case LOCALLY_SHUFFLED -> 4 * requestNumber + random.nextInt(8);
            case TWO_COUNTERS -> requestNumber + (requestNumber / 40 % 2 << 40);
            case DECREASING -> Long.MAX_VALUE - requestNumber + 1;
            case MOSTLY_INCREASING ->
                random.nextInt(30) == 0 ? random.nextLong(2 * requestNumber) + 1 : 2 * requestNumber;
        };
    }
}
