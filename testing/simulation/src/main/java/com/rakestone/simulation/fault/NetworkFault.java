package com.rakestone.simulation.fault;

import com.rakestone.simulation.cluster.Node;
import com.rakestone.transport.memory.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Faults of the links of one gateway, whether to a replica, a venue or a strategy. */
enum NetworkFault implements Fault {
    ONE_WAY_PARTITION,
    PARTIAL_PARTITION,
    /** From both peers, from every venue or from every strategy. */
    ROLE_PARTITION,
    ONE_WAY_ROLE_PARTITION,
    /** Each replica of the group from another venue, as far as there are venues. */
    VENUE_PARTITION_OF_EACH_REPLICA,
    ISOLATION,
    LINK_DELAY,
    CONNECTION_RESET;

    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(300);

    @Override
    public Runnable injectInto(FaultTarget target) {
        return switch (this) {
            case ONE_WAY_PARTITION -> blockLinks(pickDirection(target, List.of(target.other())));
            case PARTIAL_PARTITION -> partitionGateway(target, List.of(target.other()));
            case ROLE_PARTITION -> partitionGateway(target, pickRole(target));
            case ONE_WAY_ROLE_PARTITION -> blockLinks(pickDirection(target, pickRole(target)));
            case VENUE_PARTITION_OF_EACH_REPLICA -> partitionEachReplicaFromOneVenue(target);
            case ISOLATION -> partitionGateway(target, target.cluster().getNodes());
            case LINK_DELAY ->
                delayLink(
                        pickDirection(target, List.of(target.other())).get(0),
                        Choices.drawLogUniform(target.getRandom(), MAX_DELAY_NS / 300, MAX_DELAY_NS));
            case CONNECTION_RESET -> resetConnections(target);
        };
    }

    /** A slow link is no failure. */
    @Override
    public boolean isServicePromised() {
        return this != LINK_DELAY;
    }

    private static List<? extends Node> pickRole(FaultTarget target) {
        return Choices.pickElement(
                target.getRandom(),
                List.of(
                        target.getGroup().allGateways(),
                        target.cluster().getVenues(),
                        target.cluster().getStrategies()));
    }

    private static List<Link> pickDirection(FaultTarget target, List<? extends Node> others) {
        boolean isOutbound = target.getRandom().nextBoolean();
        return others.stream()
                .map(other -> isOutbound
                        ? target.cluster().getLink(target.gateway(), other)
                        : target.cluster().getLink(other, target.gateway()))
                .toList();
    }

    private static Runnable blockLinks(List<Link> links) {
        links.forEach(link -> link.setBlocked(true));
        return () -> links.forEach(link -> link.setBlocked(false));
    }

    private static Runnable delayLink(Link link, long delayNs) {
        link.setDelayNs(delayNs);
        return () -> link.setDelayNs(0);
    }

    private static Runnable partitionGateway(FaultTarget target, List<? extends Node> others) {
        target.cluster().setPartitioned(target.gateway(), others, true);
        return () -> target.cluster().setPartitioned(target.gateway(), others, false);
    }

    private static Runnable partitionEachReplicaFromOneVenue(FaultTarget target) {
        List<? extends Node> venues = target.cluster().getVenues();
        List<? extends Node> replicas = venues.size() == 1
                ? List.of(target.gateway())
                : target.getGroup().replicas();
        List<Link> links = new ArrayList<>();
        int venueIndex = target.getRandom().nextInt(venues.size());
        for (Node replica : replicas) {
            Node venue = venues.get(venueIndex++ % venues.size());
            links.add(target.cluster().getLink(replica, venue));
            links.add(target.cluster().getLink(venue, replica));
        }
        return blockLinks(links);
    }

    private static Runnable resetConnections(FaultTarget target) {
        target.cluster().resetConnections(target.gateway(), target.other());
        return NO_REPAIR;
    }
}
