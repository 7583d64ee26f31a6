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

    private static final long REPORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A burst counts for a second, from the last input that a report covers. */
    private static final long BURST_VALIDITY_NS = WINDOW_NS + REPORT_INTERVAL_NS;

    /** The even pace leaves this share of the window unused, which a smaller backlog can fill. */
    private static final int SPARE_PERCENT = 3;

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

    /** Those of {@link #repeatedCount} that are this connection's first copy of a number below its logon, up to {@link #lastResentNumber}. */
    private long resentCount;

    private long lastResentNumber;
    private long logonNumber;

    /** The latest new message that has skipped further numbers, and the last of those. They are no messages. */
    private long skippingNumber;

    private long lastSkippedNumber;

    /** The latest TestRequest that the venue can answer without a further message; 0 for none. */
    private long probeNumber;

    /** The unconfirmed Heartbeats, which have no answer, up to {@link #heartbeatNumber}. */
    private long heartbeatCount;

    private long heartbeatNumber;

    // The highest recent backlog, and the latest result of pollBurstCount.
    private long peakCount;
    private long peakTimeNs;
    private long reportedCount;
    private long reportTimeNs;

    /** What the previous primary has reported with {@link #pollBurstCount}. */
    private long inheritedBurstCount;

    private long takeoverTimeNs;

    /** The previous primary's unconfirmed messages; -1 before the first logon. */
    private long inheritedCount;

    /** The number that precedes those messages. */
    private long inheritedBaseNumber;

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
        inheritedBurstCount = 0;
        isInheritedConfirmed = false;
    }

    public void inheritBurst(long messageCount) {
        inheritedBurstCount = messageCount;
    }

    /**
     * Precedes the journaling of each inbound message. Returns how many more messages than the even pace the venue may
     * receive in this second, if a successor must learn of that before it learns of their confirmation; otherwise 0.
     */
    public long pollBurstCount(long nowNs) {
        long count = Math.min(maxCount, countNewMessages(writtenNumber) + repeatedCount - heartbeatCount);
        if (count * 100 <= maxCount * SPARE_PERCENT
                || (count <= reportedCount && nowNs - reportTimeNs < REPORT_INTERVAL_NS)) {
            return 0;
        }
        if (count >= peakCount || nowNs - peakTimeNs >= BURST_VALIDITY_NS) {
            peakCount = count;
            peakTimeNs = nowNs;
        }
        // The margin spares a growing backlog a report for each message.
        reportedCount = peakCount + peakCount / 16;
        reportTimeNs = nowNs;
        return reportedCount;
    }

    /** Follows {@link #recordWrite} for a Heartbeat. */
    public void recordHeartbeat() {
        heartbeatCount++;
        heartbeatNumber = writtenNumber;
    }

    /** Follows {@link #recordWrite} for a message that the venue must answer. Until it does, no message exceeds the counted ones. */
    public void recordProbe() {
        probeNumber = writtenNumber;
    }

    /** The probe's answer may need further messages, such as a resend. */
    public void abandonProbe() {
        probeNumber = 0;
    }

    /** Precedes the write of a logon with {@code number}. The venue has confirmed the numbers up to {@code lastConfirmedNumber}. */
    public void startNumbering(long number, long lastConfirmedNumber) {
        abandonProbe();
        heartbeatCount = 0;
        if (inheritedCount < 0) {
            inheritedCount = Math.max(0, Math.min(maxUnconfirmedCount, number - 1 - lastConfirmedNumber));
            inheritedBaseNumber = lastConfirmedNumber;
            repeatedCount = 0;
        } else {
            repeatedCount = countUnconfirmedMessages();
        }
        repeatedEndNumber = number;
        confirmedNumber = number - 1;
        writtenNumber = number - 1;
        logonNumber = number;
        resentCount = 0;
        lastResentNumber = lastConfirmedNumber;
        lastSkippedNumber = 0;
    }

    /** The message takes the numbers from {@code number} to before {@code nextNumber}. */
    public void recordWrite(long number, long nextNumber) {
        if (number > writtenNumber) {
            writtenNumber = nextNumber - 1;
            if (writtenNumber > number) {
                skippingNumber = number;
                lastSkippedNumber = writtenNumber;
            }
            return;
        }
        repeatedCount++;
        repeatedEndNumber = writtenNumber + 1;
        if (number > lastResentNumber && number < logonNumber) {
            resentCount++;
            lastResentNumber = number;
        }
    }

    /** The previous primary's messages from {@code beginNumber} have not arrived before the logon. Most were never written. */
    public void recordResendRequest(long beginNumber) {
        inheritedCount = Math.min(inheritedCount, Math.max(0, beginNumber - 1 - inheritedBaseNumber));
    }

    /** Records that the venue has received every number up to {@code number}. */
    public void recordConfirmation(long number, long nowNs) {
        confirmResentMessages(number, nowNs);
        long lastNumber = Math.min(number, writtenNumber);
        if (lastNumber <= confirmedNumber) {
            return;
        }
        long messageCount = countNewMessages(lastNumber);
        heartbeatCount = lastNumber >= heartbeatNumber ? 0 : Math.max(0, heartbeatCount - messageCount);
        confirmedNumber = lastNumber;
        if (lastNumber >= repeatedEndNumber) {
            messageCount += repeatedCount;
            repeatedCount = 0;
        }
        addConfirmedMessages(Math.min(messageCount, Math.max(1, maxUnconfirmedCount)), nowNs);
        confirmInheritedMessages(nowNs);
    }

    /** The venue has requested these numbers, so it confirms one only after that copy's arrival. */
    private void confirmResentMessages(long number, long nowNs) {
        long messageCount = resentCount - Math.max(0, lastResentNumber - number);
        lastResentNumber = Math.max(lastResentNumber, number);
        if (messageCount > 0) {
            resentCount -= messageCount;
            repeatedCount -= messageCount;
            addConfirmedMessages(messageCount, nowNs);
        }
    }

    private void addConfirmedMessages(long messageCount, long nowNs) {
        expireBuckets(nowNs);
        buckets[bucketIndex] += (int) messageCount;
        confirmedCount += messageCount;
    }

    /**
     * Precedes the connection's resends. The earlier connections' messages then count for one more second, beside the
     * resends, which could otherwise exceed the limit of the unconfirmed ones unnoticed.
     */
    public void recordLogonReply(long nowNs) {
        addConfirmedMessages(repeatedCount, nowNs);
        repeatedCount = 0;
        resentCount = 0;
        confirmInheritedMessages(nowNs);
    }

    private void confirmInheritedMessages(long nowNs) {
        if (!isInheritedConfirmed) {
            isInheritedConfirmed = true;
            inheritedConfirmationTimeNs = nowNs;
        }
    }

    public boolean hasRoom(long nowNs) {
        expireBuckets(nowNs);
        long unconfirmedCount = countUnconfirmedMessages();
        return confirmedCount + unconfirmedCount + countPreviousMessages(nowNs) < maxCount
                && (unconfirmedCount < maxUnconfirmedCount || probeNumber <= confirmedNumber);
    }

    private long countUnconfirmedMessages() {
        return Math.min(maxUnconfirmedCount, countNewMessages(writtenNumber) + repeatedCount);
    }

    /** Returns the unconfirmed first transmissions up to {@code lastNumber}. */
    private long countNewMessages(long lastNumber) {
        long skippedCount = Math.min(lastNumber, lastSkippedNumber) - Math.max(confirmedNumber, skippingNumber);
        return lastNumber - confirmedNumber - Math.max(0, skippedCount);
    }

    /** The previous primary's last messages may arrive until the venue answers the logon. Its earlier ones were evenly spaced, but for its burst. */
    private long countPreviousMessages(long nowNs) {
        if (isInheritedConfirmed && nowNs - inheritedConfirmationTimeNs >= WINDOW_NS) {
            return 0;
        }
        long remainingNs = Math.max(0, WINDOW_NS - (nowNs - takeoverTimeNs));
        long evenCount = remainingNs == 0 ? 0 : maxCount * remainingNs / WINDOW_NS + 1 + inheritedBurstCount;
        long count = Math.max(inheritedCount, evenCount);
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
