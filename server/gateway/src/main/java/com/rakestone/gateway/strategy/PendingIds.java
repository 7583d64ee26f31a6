package com.rakestone.gateway.strategy;

import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The IDs of one logon's unanswered requests. One request holds an ID at a time; duplicates wait in FIFO order. */
final class PendingIds {
    private final LongHashSet heldIds = new LongHashSet();

    /** Each value is the tail of a circular list: its {@code nextDuplicate} is the oldest duplicate. */
    private final Long2ObjectHashMap<QueuedRequest> newestDuplicatesById = new Long2ObjectHashMap<>();

    boolean tryAcquireId(long clientOrderId) {
        return heldIds.add(clientOrderId);
    }

    void addDuplicate(QueuedRequest request) {
        request.nextDuplicate = request;
        QueuedRequest previous = newestDuplicatesById.put(request.getClientOrderId(), request);
        if (previous != null) {
            request.nextDuplicate = previous.nextDuplicate;
            previous.nextDuplicate = request;
        }
    }

    /** Returns the duplicate that now holds the ID, or null if the ID is no longer pending. */
    @Nullable
    QueuedRequest releaseId(long clientOrderId) {
        QueuedRequest newest = newestDuplicatesById.isEmpty() ? null : newestDuplicatesById.get(clientOrderId);
        if (newest == null) {
            heldIds.remove(clientOrderId);
            return null;
        }
        QueuedRequest oldest = Objects.requireNonNull(newest.nextDuplicate);
        newest.nextDuplicate = oldest.nextDuplicate;
        if (oldest.equals(newest)) {
            newestDuplicatesById.remove(clientOrderId);
        }
        return oldest;
    }
}
