package com.rakestone.gateway.pipeline;

import com.rakestone.storage.journal.Batch;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.FrameQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Carries committed batches and {@link ReplicaMessage}s from the sequencer to the engine stage. No batch overtakes a
 * message. A message does overtake the queued batches, so a deposed primary stops serving whatever its backlog.
 */
public final class CommitQueue {
    private static final int BATCH_TYPE = 0;

    private record QueuedMessage(ReplicaMessage message, int precedingBatchCount) {}

    private final FrameQueue batches;

    /** One for each election or rebuild. A replica whose engine stage is stalled is not elected. */
    private final Queue<QueuedMessage> messages = new ConcurrentLinkedQueue<>();

    // The counts may wrap around, because only their differences are used.
    private final PaddedInt offeredCount = new PaddedInt(0);
    private final PaddedInt consumedCount = new PaddedInt(0);

    private final FrameHandler reader = this::deliverBatch;
    private FrameHandler handler = (type, buffer, offset, length) -> false;
    private int obsoleteCount;

    public CommitQueue(int capacity, Runnable consumerWakeup) {
        batches = new FrameQueue(capacity, consumerWakeup);
    }

    /** Returns false if the queue is full. It does not wake the consumer. */
    public boolean offerBatch(Batch batch) {
        boolean isQueued = batches.offer(BATCH_TYPE, batch.getBuffer(), batch.getOffset(), batch.getLength());
        offeredCount.set(offeredCount.get() + (isQueued ? 1 : 0));
        return isQueued;
    }

    public void sendMessage(ReplicaMessage message) {
        messages.add(new QueuedMessage(message, offeredCount.get()));
        wakeConsumer();
    }

    public void wakeConsumer() {
        batches.wakeConsumer();
    }

    /** Returns the next message, if any. The batches that preceded a snapshot are discarded. */
    public @Nullable ReplicaMessage pollMessage() {
        QueuedMessage queued = messages.poll();
        if (queued == null) {
            return null;
        }
        if (queued.message() instanceof ReplicaMessage.SnapshotInstalled) {
            obsoleteCount = queued.precedingBatchCount() - consumedCount.get();
        }
        return queued.message();
    }

    /** Delivers batches until {@code batchHandler} refuses one or a message is pending. */
    public void pollBatches(FrameHandler batchHandler) {
        if (handler != batchHandler) {
            handler = batchHandler;
        }
        batches.poll(reader, Integer.MAX_VALUE);
    }

    private boolean deliverBatch(int type, DirectBuffer buffer, int offset, int length) {
        if (obsoleteCount > 0) {
            obsoleteCount--;
        } else if (!messages.isEmpty() || !handler.onFrame(type, buffer, offset, length)) {
            return false;
        }
        consumedCount.set(consumedCount.get() + 1);
        return true;
    }
}
