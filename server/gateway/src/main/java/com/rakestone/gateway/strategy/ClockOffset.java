package com.rakestone.gateway.strategy;

import java.util.concurrent.TimeUnit;

/**
 * Converts times of a client's monotonic clock to the gateway's. The offset is the smallest recent difference between a
 * heartbeat's receive time and its send time. It includes that heartbeat's transit time, so an age is underestimated by
 * as much, but by at most {@link #MAX_TRANSIT_TIME_NS} if the client answers clock probes. See journal/overload.md.
 */
final class ClockOffset {
    /** A sample counts for one or two windows. Its expiry lets the offset follow a clock that drifts. */
    static final long WINDOW_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(2500);

    /** A rise of this size between two samples is a stall of the network or a suspension of the client's clock. */
    private static final long MIN_STEP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** After a stall, the delayed heartbeats arrive together, so each sample is a heartbeat interval lower. */
    private static final long MAX_STEP_JITTER_NS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Two heartbeat intervals. A step that lasts this long on a drained connection is a suspension. */
    private static final long STEP_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(90);

    /** Leaves room for the downlink's delay and the client's poll interval, which lower the bound. */
    static final long MAX_TRANSIT_TIME_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long TWO_HEARTBEAT_INTERVALS_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final boolean detectsSuspensions;
    private boolean hasSample;
    private boolean hasDrainedSinceSample;
    private long windowStartTimeNs;
    private long windowOffsetNs;
    private long offsetNs;
    private long lastSampleNs;

    /** No delay of the uplink raises this bound. It does not expire, so a backlog of events does not lower it. */
    private long lowerBoundNs;

    private boolean hasLowerBound;

    /** The lowest bound that a reply would have given if its client had not paused. It replaces a lower {@link #lowerBoundNs}. */
    private long promptBoundNs;

    // The send times of the last two heartbeats.
    private long lastSendTimeNs;
    private long previousSendTimeNs;
    private boolean hasPreviousSample;

    // The unconfirmed step.
    private boolean hasStep;
    private long stepSampleNs;
    private long stepSendTimeNs;

    /** Requests from before this client time have also aged by {@link #suspensionNs}. */
    private long resumeSendTimeNs;

    private long suspensionNs;

    /** A sudden and constant network delay looks like a suspension, so detect one only for a clock that omits it. */
    ClockOffset(boolean detectsSuspensions) {
        this.detectsSuspensions = detectsSuspensions;
    }

    boolean hasSample() {
        return hasSample;
    }

    long convertToLocalTime(long clientTimeNs) {
        long maxTransitTimeNs = Math.min(offsetNs - lowerBoundNs, offsetNs - promptBoundNs);
        long excessDelayNs = hasLowerBound ? Math.max(0, maxTransitTimeNs - MAX_TRANSIT_TIME_NS) : 0;
        return clientTimeNs + offsetNs - excessDelayNs - (clientTimeNs - resumeSendTimeNs < 0 ? suspensionNs : 0);
    }

    /**
     * A probe waits in the socket of a client that is not polled, which shows as a gap between its heartbeats. The last
     * one may be from the poll that has read the probe, so a reply is ignored until two have arrived.
     */
    void addReply(long probeTimeNs, long receiveTimeNs, long heartbeatExtensionNs) {
        if (!hasPreviousSample) {
            return;
        }
        long boundNs = probeTimeNs - receiveTimeNs;
        long pauseNs =
                Math.max(0, receiveTimeNs - previousSendTimeNs - TWO_HEARTBEAT_INTERVALS_NS - 2 * heartbeatExtensionNs);
        promptBoundNs = hasLowerBound && boundNs + pauseNs - promptBoundNs > 0 ? promptBoundNs : boundNs + pauseNs;
        lowerBoundNs = hasLowerBound && lowerBoundNs - boundNs > 0 ? lowerBoundNs : boundNs;
        hasLowerBound = true;
    }

    /** Reports that no received frame is waiting. Otherwise no window ends, because a backlog delays every sample. */
    void onDrained() {
        hasDrainedSinceSample = true;
    }

    void addSample(long sendTimeNs, long receiveTimeNs) {
        long sampleNs = receiveTimeNs - sendTimeNs;
        if (detectsSuspensions) {
            detectSuspension(sendTimeNs, sampleNs);
        }
        if (!hasSample || (hasDrainedSinceSample && receiveTimeNs - windowStartTimeNs >= WINDOW_DURATION_NS)) {
            offsetNs = hasSample ? windowOffsetNs : sampleNs;
            windowOffsetNs = sampleNs;
            windowStartTimeNs = receiveTimeNs;
        }
        // Only differences are compared, because either clock can have any origin.
        windowOffsetNs += Math.min(0, sampleNs - windowOffsetNs);
        offsetNs += Math.min(0, sampleNs - offsetNs);
        lowerBoundNs += Math.min(0, sampleNs - lowerBoundNs);
        promptBoundNs += Math.min(0, sampleNs - promptBoundNs);
        previousSendTimeNs = lastSendTimeNs;
        lastSendTimeNs = sendTimeNs;
        hasPreviousSample = hasSample;
        hasSample = true;
        hasDrainedSinceSample = false;
    }

    private void detectSuspension(long sendTimeNs, long sampleNs) {
        if (hasSample && sampleNs - lastSampleNs >= MIN_STEP_NS) {
            hasStep = true;
            stepSampleNs = sampleNs;
            stepSendTimeNs = sendTimeNs;
        } else if (!hasDrainedSinceSample || Math.abs(sampleNs - stepSampleNs) > MAX_STEP_JITTER_NS) {
            hasStep = false;
        } else if (hasStep && sendTimeNs - stepSendTimeNs >= STEP_CONFIRMATION_NS) {
            hasStep = false;
            resumeSendTimeNs = stepSendTimeNs;
            suspensionNs = sampleNs - offsetNs;
            offsetNs = sampleNs;
            windowOffsetNs = sampleNs;
        }
        lastSampleNs = sampleNs;
    }
}
