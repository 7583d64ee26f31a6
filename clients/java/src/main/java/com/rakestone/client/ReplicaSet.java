package com.rakestone.client;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.transport.TransportContext;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The links to the replicas of one group, and the choice of the primary among them. */
final class ReplicaSet implements AutoCloseable {
    private final ReplicaLink[] directLinks;

    /** The direct links, and then one link through each replica's relay. */
    private final ReplicaLink[] allLinks;

    private final PathSelector pathSelector;
    private ReplicaLink[] enabledLinks;
    private long lastPollTimeNs;

    ReplicaSet(TransportContext context, GroupRoute route, ClientOptions options) {
        allLinks = Stream.of(false, true)
                .flatMap(isRelayed -> route.replicaAddresses().stream()
                        .map(address -> new ReplicaLink(context, address, options, isRelayed)))
                .toArray(ReplicaLink[]::new);
        directLinks = Arrays.copyOf(allLinks, route.replicaAddresses().size());
        enabledLinks = directLinks;
        pathSelector = new PathSelector(allLinks, options.isObserver());
        lastPollTimeNs = context.clock().nanoTime();
    }

    ReplicaLink[] getLinks() {
        return enabledLinks;
    }

    void onRoleAnnouncement(ReplicaLink link, long primaryEpoch) {
        link.onRoleAnnouncement(primaryEpoch);
        pathSelector.onPrimaryEpoch(link, primaryEpoch);
    }

    boolean hearsEveryReplica() {
        for (ReplicaLink link : directLinks) {
            if (!link.isStable() || link.isSilent()) {
                return false;
            }
        }
        return true;
    }

    void onAnswer() {
        pathSelector.onAnswer();
    }

    /** Returns the link that should carry the logon, or null if none reaches the primary. */
    @Nullable
    ReplicaLink selectLink(@Nullable ReplicaLink logonLink) {
        return pathSelector.selectLink(logonLink);
    }

    /**
     * Opens and closes links. An abandoned link stays open while the next logon is in progress, because its close would
     * start the grace period of cancel-on-disconnect.
     */
    void maintainLinks(long nowNs, @Nullable ReplicaLink logonLink, boolean isLoggingOn, boolean hasSentRequests) {
        long elapsedNs = Math.min(nowNs - lastPollTimeNs, ReplicaLink.MAX_POLL_INTERVAL_NS);
        lastPollTimeNs = nowNs;
        pathSelector.advanceTimers(elapsedNs, logonLink, isLoggingOn || hasSentRequests);
        boolean keepsAbandonedLinks = isLoggingOn && logonLink != null && !logonLink.isSilent();
        for (ReplicaLink link : enabledLinks) {
            if ((link.isAbandoned() && !keepsAbandonedLinks)
                    || (link.isRelayed() && !pathSelector.areRelaysEnabled())) {
                link.close();
            }
        }
        for (int index = directLinks.length; pathSelector.areRelaysEnabled() && index < allLinks.length; index++) {
            boolean isUseful = pathSelector.hasUsefulRelay(directLinks[index - directLinks.length]);
            allLinks[index].scheduleDial(nowNs, isUseful, pathSelector.isDialUrgent());
            if (enabledLinks != allLinks) {
                // The next poll may be 100 ms later.
                allLinks[index].maintainConnection(nowNs);
            }
        }
        if (pathSelector.areRelaysEnabled() != (enabledLinks == allLinks)) {
            enabledLinks = pathSelector.areRelaysEnabled() ? allLinks : directLinks;
        }
    }

    /** Returns a refusal if a majority refuses the handshake. One misconfigured replica does not stop a strategy. */
    @Nullable
    RefusalReason findMajorityRefusal() {
        int refusalCount = 0;
        for (ReplicaLink link : directLinks) {
            if (link.getLastRefusal() != null && ++refusalCount > directLinks.length / 2) {
                return link.getLastRefusal();
            }
        }
        return null;
    }

    /** Returns the number of links that wrote. */
    int flush() {
        int writeCount = 0;
        for (ReplicaLink link : enabledLinks) {
            writeCount += link.flush() ? 1 : 0;
        }
        return writeCount;
    }

    String describeStatus() {
        return Arrays.stream(directLinks).map(ReplicaLink::describeStatus).collect(Collectors.joining("; "));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(allLinks);
    }
}
