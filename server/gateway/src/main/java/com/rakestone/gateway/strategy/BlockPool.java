package com.rakestone.gateway.strategy;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The memory of one stage's {@link RequestBacklog}s. It is off the heap, so that no collection copies a backlog. */
final class BlockPool {
    /** Holds the longest request, an order with extra fields. */
    private static final int MIN_BLOCK_LENGTH = 512;

    private static final int MAX_BLOCK_COUNT = 4096;

    private final Deque<UnsafeBuffer> freeBlocks = new ArrayDeque<>();
    private final int blockLength;
    private final int totalBlockCount;
    private int unallocatedCount;
    private int holderCount;

    /** Blocks are allocated when they are first needed. */
    BlockPool(int capacityBytes) {
        blockLength = Math.max(MIN_BLOCK_LENGTH, capacityBytes / MAX_BLOCK_COUNT);
        totalBlockCount = capacityBytes / blockLength;
        unallocatedCount = totalBlockCount;
    }

    /** Counts the backlogs that hold a block. */
    void addToHolderCount(int difference) {
        holderCount += difference;
    }

    /** Returns whether {@code blockCount} is at least half of an equal share among the backlogs that hold a block. */
    boolean isLargeShare(int blockCount) {
        return 2L * blockCount * holderCount >= totalBlockCount;
    }

    @Nullable
    UnsafeBuffer tryAcquireBlock() {
        if (freeBlocks.isEmpty() && unallocatedCount > 0) {
            unallocatedCount--;
            return new UnsafeBuffer(ByteBuffer.allocateDirect(blockLength));
        }
        return freeBlocks.pollFirst();
    }

    void releaseBlock(UnsafeBuffer block) {
        freeBlocks.addFirst(block);
    }
}
