package com.rakestone.gateway.strategy;

import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The IDs of one logon's unanswered requests. One request holds an ID at a time; duplicates wait in FIFO order. */
final class PendingIds {
    /** Most IDs are unused by construction and answered in order. They enter {@link #heldIds} only for a search. */
    private final LongArrayQueue unindexedIds = new LongArrayQueue();

    private final LongHashSet heldIds = new LongHashSet();

    /** Each value is the tail of a circular list: its {@code nextDuplicate} is the oldest duplicate. */
    private final Long2ObjectHashMap<QueuedRequest> newestDuplicatesById = new Long2ObjectHashMap<>();

    /** {@code isUnused} states that no earlier request had this ID. */
    boolean tryAcquireId(long clientOrderId, boolean isUnused) {
        if (isUnused) {
            return unindexedIds.offerLong(clientOrderId);
        }
        indexIds();
        return heldIds.add(clientOrderId);
    }

    boolean containsId(long clientOrderId) {
        indexIds();
        return heldIds.contains(clientOrderId);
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
            removeId(clientOrderId);
            return null;
        }
        QueuedRequest oldest = Objects.requireNonNull(newest.nextDuplicate);
        newest.nextDuplicate = oldest.nextDuplicate;
        if (oldest.equals(newest)) {
            newestDuplicatesById.remove(clientOrderId);
        }
        return oldest;
    }

    private void indexIds() {
        while (!unindexedIds.isEmpty()) {
            heldIds.add(unindexedIds.pollLong());
        }
    }

    private void removeId(long clientOrderId) {
        if (!heldIds.isEmpty() && heldIds.remove(clientOrderId)) {
            return;
        }
        while (!unindexedIds.isEmpty()) {
            long oldestId = unindexedIds.pollLong();
            if (oldestId == clientOrderId) {
                return;
            }
            heldIds.add(oldestId);
        }
    }
}
