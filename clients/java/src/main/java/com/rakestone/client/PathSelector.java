package com.rakestone.client;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the link that carries the logon, among the direct link to the primary and the links that standbys relay to it,
 * and decides when the relayed links are open. See journal/partial-partitions.md.
 */
final class PathSelector {
    /** Relayed links stay open this long after their last use, because handshakes are slow under packet loss. */
    private static final long RELAY_RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    /** The time that a new client gives its direct handshakes, which are slow when many clients start together. */
    private static final long STARTUP_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Longer than TCP's first retransmission timeout, and than a request's wait for an allocation. */
    private static final long MIN_ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long MAX_ANSWER_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

    /** A relayed logon takes about ten polls, so a client with longer intervals opens its relayed links early, and keeps them. */
    private static final long SLOW_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Longer than one pause of the process counts. */
    private static final long MIN_SLOW_POLL_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ReplicaLink[] links;
    private final boolean isObserver;
    private long highestEpoch;
    private long unreachableNs;
    private long unansweredNs;
    private long remainingRetentionNs;
    private boolean isDialUrgent;

    /** The recent time in slow poll intervals, minus that in fast ones. */
    private long slowPollDurationNs;

    /** Doubles with each change of link, so that a request that is slow on any link completes. */
    private long answerTimeoutNs = MIN_ANSWER_TIMEOUT_NS;

    PathSelector(ReplicaLink[] links, boolean isObserver) {
        this.links = links;
        this.isObserver = isObserver;
    }

    /** A takeover explains the preceding silence, so the relays are no longer needed for it. */
    void onPrimaryEpoch(ReplicaLink link, long epoch) {
        if (epoch > highestEpoch) {
            highestEpoch = epoch;
            remainingRetentionNs = link.isRelayed() ? RELAY_RETENTION_NS : 0;
            onAnswer();
            Arrays.stream(links).forEach(ReplicaLink::resetBackoff);
        }
    }

    void onAnswer() {
        unansweredNs = 0;
        answerTimeoutNs = MIN_ANSWER_TIMEOUT_NS;
    }

    /** Returns a link to the primary of the highest epoch seen so far. One that announces a lower one is deposed. */
    @Nullable
    ReplicaLink selectLink(@Nullable ReplicaLink current) {
        if (current == null || !reachesPrimary(current)) {
            unansweredNs = 0;
            return findAlternative(null);
        }
        boolean isUnanswered = unansweredNs > answerTimeoutNs + current.getHeartbeatExtensionNs();
        boolean isStalled = current.isSilent() || isUnanswered;
        // A second logon of an observer would count toward the strategy's limit of observers.
        ReplicaLink alternative = !isObserver && (isStalled || current.isRelayed()) ? findAlternative(current) : null;
        if (alternative == null || !(isStalled || (!alternative.isRelayed() && alternative.isStable()))) {
            return current;
        }
        if (isUnanswered) {
            answerTimeoutNs = Math.min(2 * answerTimeoutNs, MAX_ANSWER_TIMEOUT_NS);
        }
        unansweredNs = 0;
        current.markAbandoned();
        return alternative;
    }

    /** {@code isAnswerDue} is whether a Logon or a request on {@code current} has no answer. */
    void advanceTimers(long elapsedNs, @Nullable ReplicaLink current, boolean isAnswerDue) {
        boolean isAnswerOverdue = isAnswerDue && unansweredNs > 0 && elapsedNs > SLOW_POLL_INTERVAL_NS;
        unreachableNs = current == null ? unreachableNs + elapsedNs : 0;
        unansweredNs = isAnswerDue && !isObserver ? unansweredNs + elapsedNs : 0;
        long timeoutNs = highestEpoch == 0 ? STARTUP_TIMEOUT_NS : ReplicaLink.STALL_TIMEOUT_NS;
        long waitNs = Math.max(unreachableNs, unansweredNs);
        boolean isSilent = current != null && current.isSilent();
        boolean isWaitingForPath = isSilent || (waitNs > timeoutNs && waitNs > timeoutNs + findMaxExtensionNs());
        // A replica with many connections that is only slow refuses the relayed ones, and each attempt slows it
        // further.
        isDialUrgent = isWaitingForPath && (current == null || isSilent || current.getHeartbeatExtensionNs() == 0);
        slowPollDurationNs += elapsedNs > SLOW_POLL_INTERVAL_NS ? elapsedNs : -elapsedNs;
        slowPollDurationNs = Math.max(0, Math.min(slowPollDurationNs, 2 * MIN_SLOW_POLL_DURATION_NS));
        boolean needsRelay = isWaitingForPath
                || isAnswerOverdue
                || (current != null && current.isRelayed())
                || (!isObserver && slowPollDurationNs > MIN_SLOW_POLL_DURATION_NS);
        remainingRetentionNs = needsRelay ? RELAY_RETENTION_NS : Math.max(0, remainingRetentionNs - elapsedNs);
    }

    /** The primary relays to nobody. */
    boolean hasUsefulRelay(ReplicaLink directLink) {
        return highestEpoch == 0 || directLink.getLastAnnouncedEpoch() != highestEpoch;
    }

    boolean isDialUrgent() {
        return isDialUrgent;
    }

    boolean areRelaysEnabled() {
        return remainingRetentionNs > 0;
    }

    private long findMaxExtensionNs() {
        long extensionNs = 0;
        for (ReplicaLink link : links) {
            extensionNs = Math.max(extensionNs, link.getHeartbeatExtensionNs());
        }
        return extensionNs;
    }

    /** The direct links precede the relayed ones. */
    private @Nullable ReplicaLink findAlternative(@Nullable ReplicaLink current) {
        for (ReplicaLink link : links) {
            if (link != current && reachesPrimary(link) && !link.isSilent() && !link.isAbandoned()) {
                return link;
            }
        }
        return null;
    }

    private boolean reachesPrimary(ReplicaLink link) {
        return highestEpoch > 0 && link.getPrimaryEpoch() == highestEpoch;
    }
}
