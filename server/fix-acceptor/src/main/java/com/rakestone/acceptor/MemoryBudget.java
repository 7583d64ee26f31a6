package com.rakestone.acceptor;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fits the sessions' limits into the host's memory. Every replica stores the same messages, so all would run out together. */
final class MemoryBudget {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryBudget.class);
    private static final long MIN_SESSION_BYTES = 16 * SessionOptions.BYTES_PER_MIB;

    private MemoryBudget() {}

    /** Lowers every limit by one factor, if the sessions together could exceed {@code availableBytes}. */
    static List<SessionOptions> fitSessions(List<SessionOptions> sessions, long availableBytes) {
        long totalBytes =
                sessions.stream().mapToLong(SessionOptions::getMaxTotalBytes).sum();
        if (totalBytes <= availableBytes) {
            return sessions;
        }
        double factor = (double) Math.max(0, availableBytes) / totalBytes;
        LOG.warn(
                "The FIX clients can need {} MiB, of which this host has {}, so each gets {}% of its max_memory_mib, and at least 16 MiB",
                totalBytes / SessionOptions.BYTES_PER_MIB,
                Math.max(0, availableBytes) / SessionOptions.BYTES_PER_MIB,
                (int) (100 * factor));
        return sessions.stream()
                .map(session -> session.withMaxBytes(Math.max(
                        (long) (factor * session.maxBytes()), Math.min(MIN_SESSION_BYTES, session.maxBytes()))))
                .toList();
    }
}
