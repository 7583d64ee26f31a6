package com.rakestone.bench.fault;

import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.proxy.ProxyLink;
import com.rakestone.bench.support.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Applies each fault action to gateways, and undoes it. Any thread may call it. */
public final class FaultInjector implements AutoCloseable {
    static final Duration STALL_DURATION = Duration.ofMillis(300);

    private final BenchCluster cluster;
    private final List<Fault> possibleFaults;
    private final FaultNetwork network;

    /** Routes the links that {@code schedule} needs through proxies. Call it before the gateways start. */
    public FaultInjector(BenchCluster cluster, FaultSchedule schedule) {
        this.cluster = cluster;
        possibleFaults = schedule.getPossibleFaults();
        network = new FaultNetwork(cluster, possibleFaults);
    }

    /** Copies the data directories that may be rolled back. Call it while the cluster is idle. */
    public void copyDisks() {
        for (GatewayNode gateway : cluster.getGateways()) {
            if (possibleFaults.stream()
                    .anyMatch(fault -> fault.action() == FaultAction.ROLL_BACK_DISK
                            && fault.target().includesGroup(gateway.getGroupId()))) {
                DiskCopies.createFirstCopy(gateway.getNode().getDataDirectory());
            }
        }
    }

    /** Applies {@code fault} to {@code targets}, and returns its undo. */
    Runnable injectFault(Fault fault, List<GatewayNode> targets) {
        return switch (fault.action()) {
            case KILL, KILL_ALL -> applyToEach(targets, GatewayNode::kill, GatewayNode::restart);
            case TERMINATE -> applyToEach(targets, GatewayNode::terminate, GatewayNode::restart);
            case PAUSE -> applyToEach(targets, GatewayNode::pause, GatewayNode::resume);
            case SLOW -> new CpuThrottle(targets)::stop;
            case PARTITION -> cutLinks(collectLinks(targets, network::getPeerLinks));
            case ISOLATE_FROM_VENUE ->
                cutLinks(collectLinks(targets, target -> network.getVenueLinks(target, fault.target()::includesVenue)));
            case ISOLATE_FROM_STRATEGIES ->
                cutLinks(targets.stream().map(network::getStrategyLink).toList());
            case STALL_THEN_PAUSE -> stallThenPause(targets);
            case WIPE_DISK -> killAndChangeDisks(targets, DiskCopies::wipeDirectory);
            case ROLL_BACK_DISK -> killAndChangeDisks(targets, DiskCopies::rollBackDirectory);
            case TRANSFER_PRIMARY -> applyToEach(targets, cluster::transferPrimary, target -> {});
        };
    }

    @Override
    public void close() {
        network.close();
    }

    private Runnable stallThenPause(List<GatewayNode> targets) {
        List<ProxyLink> links = collectLinks(targets, target -> network.getVenueLinks(target, venue -> true));
        links.forEach(ProxyLink::withholdFrames);
        Waits.sleepFor(STALL_DURATION);
        targets.forEach(GatewayNode::pause);
        return () -> {
            targets.forEach(GatewayNode::resume);
            links.forEach(ProxyLink::releaseFrames);
        };
    }

    private static Runnable killAndChangeDisks(List<GatewayNode> targets, Consumer<Path> diskChange) {
        Runnable undo = applyToEach(targets, GatewayNode::kill, GatewayNode::restart);
        for (GatewayNode target : targets) {
            target.awaitExit();
            diskChange.accept(target.getNode().getDataDirectory());
        }
        return undo;
    }

    private static Runnable cutLinks(List<ProxyLink> links) {
        return applyToEach(links, ProxyLink::cut, ProxyLink::heal);
    }

    private static List<ProxyLink> collectLinks(
            List<GatewayNode> targets, Function<GatewayNode, List<ProxyLink>> linkFinder) {
        return targets.stream().map(linkFinder).flatMap(List::stream).toList();
    }

    private static <T> Runnable applyToEach(List<T> items, Consumer<T> effect, Consumer<T> undo) {
        items.forEach(effect);
        return () -> items.forEach(undo);
    }
}
