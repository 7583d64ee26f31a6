package com.rakestone.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The items that a thread has to visit, in the order in which they became ready, and each at most once. A duty cycle that
 * takes its connections from here costs nothing for the idle ones. See journal/idle-connections.md.
 */
public final class ReadyQueue<T> {
    private final Queue<Entry> entries = new ArrayDeque<>();
    private final Queue<Entry> wokenEntries = new ConcurrentLinkedQueue<>();

    /** The item is not ready yet. */
    public Entry createEntry(T item) {
        return new Entry(item);
    }

    /** Returns the number of ready items. A pass takes at most that many, because an item may become ready again. */
    public int beginPass() {
        for (Entry entry; (entry = wokenEntries.poll()) != null; ) {
            entry.markReady();
        }
        return entries.size();
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Makes the first item the last, so that items that stay ready take turns at being served first. */
    public void rotateItems() {
        if (!entries.isEmpty()) {
            entries.add(entries.remove());
        }
    }

    /** Removes the item that has been ready for longest. */
    public T takeItem() {
        Entry entry = entries.remove();
        entry.isQueued = false;
        return entry.item;
    }

    /** One item's membership. */
    public final class Entry implements AutoCloseable {
        private final T item;
        private boolean isQueued;
        private boolean isClosed;

        private Entry(T item) {
            this.item = item;
        }

        public void markReady() {
            if (!isQueued && !isClosed) {
                isQueued = true;
                entries.add(this);
            }
        }

        /** Returns the poller for the item's sockets, whose events make it ready. */
        public Poller createPoller(Poller threadPoller) {
            return new ListeningPoller(threadPoller, this::markReady, () -> wokenEntries.add(this));
        }

        /** The item is never taken again. It invalidates the count of a pass, unless that pass has taken the item. */
        @Override
        public void close() {
            isClosed = true;
            if (isQueued) {
                isQueued = false;
                entries.remove(this);
            }
        }
    }
}
