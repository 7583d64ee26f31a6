package com.rakestone.gateway.session;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the messages that a venue receives in any second, although a stalled path delivers evenly sent ones in a burst.
 * A message counts from its write until a second after the venue has confirmed it. See journal/session-throttle.md.
 */
public final class ArrivalWindow {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int BUCKETS_PER_WINDOW = 200;

    /** The time after which a full window can have room again. */
    public static final long BUCKET_NS = WINDOW_NS / BUCKETS_PER_WINDOW;

    private final long maxCount;

    /** A venue confirms some messages only by answering a later one, for which a quarter of the window remains. */
    private final long maxUnconfirmedCount;

    /** The confirmations by their time. The additional bucket is the current, incomplete one. */
    private final int[] buckets = new int[BUCKETS_PER_WINDOW + 1];

    private int bucketIndex;
    private long bucketEndTimeNs;
    private long confirmedCount;
    private long confirmedNumber;
    private long writtenNumber;

    /** The messages without a number of their own, which the confirmation of {@link #repeatedEndNumber} covers. */
    private long repeatedCount;

    private long repeatedEndNumber;
    private long takeoverTimeNs;

    /** The previous primary's unconfirmed messages; -1 before the first logon. */
    private long inheritedCount;

    private boolean isInheritedConfirmed;
    private long inheritedConfirmationTimeNs;

    /** {@code maxMessagesPerSecond} must be positive. */
    public ArrivalWindow(int maxMessagesPerSecond, long nowNs) {
        maxCount = maxMessagesPerSecond;
        maxUnconfirmedCount = maxCount * 3 / 4;
        bucketEndTimeNs = nowNs + BUCKET_NS;
        recordTakeover(nowNs);
    }

    /** The previous primary is assumed to have written at the full rate until now. */
    public void recordTakeover(long nowNs) {
        takeoverTimeNs = nowNs;
        inheritedCount = -1;
        isInheritedConfirmed = false;
    }

    /** Precedes the write of a logon with {@code number}. The venue has confirmed the numbers up to {@code lastConfirmedNumber}. */
    public void startNumbering(long number, long lastConfirmedNumber) {
        if (inheritedCount < 0) {
            inheritedCount = Math.max(0, Math.min(maxUnconfirmedCount, number - 1 - lastConfirmedNumber));
            repeatedCount = 0;
        } else {
            repeatedCount = countUnconfirmedMessages();
        }
        repeatedEndNumber = number;
        confirmedNumber = number - 1;
        writtenNumber = number - 1;
    }

    public void recordWrite(long number) {
        if (number > writtenNumber) {
            writtenNumber = number;
        } else {
            repeatedCount++;
            repeatedEndNumber = writtenNumber + 1;
        }
    }

    /** Records that the venue has received every number up to {@code number}. */
    public void recordConfirmation(long number, long nowNs) {
        long lastNumber = Math.min(number, writtenNumber);
        if (lastNumber <= confirmedNumber) {
            return;
        }
        long messageCount = lastNumber - confirmedNumber;
        confirmedNumber = lastNumber;
        if (lastNumber >= repeatedEndNumber) {
            messageCount += repeatedCount;
            repeatedCount = 0;
        }
        expireBuckets(nowNs);
        messageCount = Math.min(messageCount, Math.max(1, maxUnconfirmedCount));
        buckets[bucketIndex] += (int) messageCount;
        confirmedCount += messageCount;
        if (!isInheritedConfirmed) {
            isInheritedConfirmed = true;
            inheritedConfirmationTimeNs = nowNs;
        }
    }

    public boolean hasRoom(long nowNs) {
        expireBuckets(nowNs);
        return confirmedCount + countUnconfirmedMessages() + countPreviousMessages(nowNs) < maxCount;
    }

    private long countUnconfirmedMessages() {
        return Math.min(maxUnconfirmedCount, writtenNumber - confirmedNumber + repeatedCount);
    }

    /** The previous primary's last messages may arrive until the venue answers the logon. Its earlier ones were evenly spaced. */
    private long countPreviousMessages(long nowNs) {
        if (isInheritedConfirmed && nowNs - inheritedConfirmationTimeNs >= WINDOW_NS) {
            return 0;
        }
        long remainingNs = Math.max(0, WINDOW_NS - (nowNs - takeoverTimeNs));
        long count = Math.max(inheritedCount, maxCount * remainingNs / WINDOW_NS);
        // Without room, no logon could ever be repeated.
        return isInheritedConfirmed || remainingNs > 0
                ? count
                : Math.min(count, maxUnconfirmedCount - countUnconfirmedMessages());
    }

    private void expireBuckets(long nowNs) {
        if (nowNs - bucketEndTimeNs > WINDOW_NS + BUCKET_NS) {
            bucketEndTimeNs = nowNs - WINDOW_NS - BUCKET_NS;
        }
        for (; nowNs - bucketEndTimeNs >= 0; bucketEndTimeNs += BUCKET_NS) {
            bucketIndex = bucketIndex == BUCKETS_PER_WINDOW ? 0 : bucketIndex + 1;
            confirmedCount -= buckets[bucketIndex];
            buckets[bucketIndex] = 0;
        }
    }
}
