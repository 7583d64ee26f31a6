package com.rakestone.storage.journal;

/**
 * Synced entries that no snapshot covers are unreadable, so the replica is faulty. It must sync the rebuilding mark,
 * truncate after {@code lastIntactIndex} (a batch boundary) and recover from both peers.
 */
public record JournalDamage(long lastIntactIndex, String description) {}
