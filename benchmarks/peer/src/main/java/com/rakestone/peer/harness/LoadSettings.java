package com.rakestone.peer.harness;

import java.util.concurrent.TimeUnit;

/** The parameters of one run. Messages that are due during the warm-up are not measured. */
public record LoadSettings(Durability durability, int rate, int warmupSeconds, int durationSeconds, CpuPlan cpus) {
    public static final int MESSAGE_LENGTH = 64;

    public long countWarmupMessages() {
        return (long) rate * warmupSeconds;
    }

    public long countMessages() {
        return (long) rate * (warmupSeconds + durationSeconds);
    }

    /** Returns the time from the start of the warm-up until an evenly paced message is due. */
    public long toSendOffsetNs(long messageIndex) {
        return TimeUnit.SECONDS.toNanos(messageIndex) / rate;
    }

    /** When a replica counts as holding a message. */
    public enum Durability {
        DISK,
        MEMORY
    }
}
