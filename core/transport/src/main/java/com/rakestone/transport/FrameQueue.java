package com.rakestone.transport;

import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/** A bounded queue of frames from one thread to another. A body may take up to an eighth of the capacity. */
public final class FrameQueue {
    private final OneToOneRingBuffer ringBuffer;
    private final Runnable consumerWakeup;

    /** Owned by the consumer. It is assigned only when it changes, since the producer shares its cache line. */
    private FrameHandler handler = (type, buffer, offset, length) -> false;

    // The ring buffer reserves type ID 0, so each frame type is stored plus one.
    private final ControlledMessageHandler adapter = (typeId, buffer, offset, length) ->
            handler.onFrame(typeId - 1, buffer, offset, length) ? Action.CONTINUE : Action.ABORT;

    /** {@code capacity} is a power of two, in bytes. */
    public FrameQueue(int capacity, Runnable consumerWakeup) {
        this.consumerWakeup = consumerWakeup;
        ringBuffer = new OneToOneRingBuffer(new UnsafeBuffer(BufferUtil.allocateDirectAligned(
                capacity + RingBufferDescriptor.TRAILER_LENGTH, BitUtil.CACHE_LINE_LENGTH)));
    }

    /** Appends a frame with a copy of the given body. Returns false if the queue is full. */
    public boolean offer(int type, DirectBuffer body, int offset, int length) {
        return ringBuffer.write(type + 1, body, offset, length);
    }

    /** Wakes the consumer if it is blocked. The producer calls this once after a batch of frames. */
    public void wakeConsumer() {
        consumerWakeup.run();
    }

    /** Delivers up to {@code frameLimit} frames and returns the number consumed. */
    public int poll(FrameHandler frameHandler, int frameLimit) {
        if (handler != frameHandler) {
            handler = frameHandler;
        }
        long startPosition = ringBuffer.consumerPosition();
        int frameCount = ringBuffer.controlledRead(adapter, frameLimit);
        // A read stops at the end of the ring, so it may consume only the padding that precedes a frame.
        return frameCount == 0 && ringBuffer.consumerPosition() != startPosition
                ? ringBuffer.controlledRead(adapter, frameLimit)
                : frameCount;
    }

    public boolean isEmpty() {
        return ringBuffer.size() == 0;
    }
}
