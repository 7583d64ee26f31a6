package com.rakestone.simulation.fault;

import com.rakestone.config.Layout;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects faults at random times and in protocol phases, and repairs each one after a random duration. */
public final class FaultInjector implements ClusterListener {
    /** Every kind of fault that all layouts have. */
    public static final List<Fault> FAULTS = Stream.<Fault[]>of(
                    ProcessFault.values(), NetworkFault.values(), DiskFault.values())
            .flatMap(Stream::of)
            .toList();

    /** These can stop a primary without closing its connections. */
    private static final Set<Fault> SILENT_FAULTS = Set.of(
            ProcessFault.POWER_LOSS,
            ProcessFault.PAUSE,
            ProcessFault.THREAD_STALL,
            DiskFault.TORN_WRITE,
            DiskFault.BIT_FLIP,
            DiskFault.WIPE,
            DiskFault.ROLLBACK);

    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long NEVER = Long.MAX_VALUE;

    /** Long enough for a successor to be elected and to log on. */
    private static final long FENCING_ISOLATION_NS = 250 * MILLISECOND_NS;

    private record Repair(long timeNs, String description, Runnable action) {}

    private record Trigger(ProtocolPhase phase, Node source, Node destination) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FaultModel model;
    private final Consumer<String> counter;
    private final Queue<Repair> repairs = new PriorityQueue<>(Comparator.comparingLong(Repair::timeNs));
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final long meanIntervalNs;
    private final long maxDurationNs;
    private final Map<ProtocolPhase, Double> triggerProbabilities = new EnumMap<>(ProtocolPhase.class);
    private @Nullable Trigger trigger;
    private long nextFaultTimeNs;
    private long endTimeNs;

    /** The sender of a venue request that was written in this step and has not been read. */
    private @Nullable FaultTarget unreadRequestTarget;

    private long fencingTimeNs = NEVER;

    /** Set at some ResendRequests of a FIX venue, so that an old socket's orders race the resend. */
    private boolean repairsEveryFault;

    private final boolean repeatsLogons;

    /** The primary and the venue of the last logon, while a reset of their connection is due. */
    private @Nullable FaultTarget logonTarget;

    private long logonResetTimeNs;

    /** Enables a random subset of the faults, which reaches rarer states than a uniform mix does. */
    public FaultInjector(SimulatedCluster cluster, Consumer<String> counter) {
        this.cluster = cluster;
        this.counter = counter;
        random = cluster.getRandom();
        model = new FaultModel(cluster);
        for (long count = Choices.drawLogUniform(random, 3, FAULTS.size()); count > 0; count--) {
            enabledFaults.add(Choices.pickElement(random, FAULTS));
        }
        // A reset restarts a protocol step and removes no node, so it combines with every other fault.
        enabledFaults.add(NetworkFault.CONNECTION_RESET);
        if (cluster.getConfiguration().deriveLayout() == Layout.PER_VENUE && random.nextBoolean()) {
            enabledFaults.add(GroupFault.PARTITION_FROM_GROUPS);
        }
        if (cluster.hasFixVenue() && random.nextBoolean()) {
            enabledFaults.add(FixFault.UNANSWERED_REQUEST);
        }
        repeatsLogons = random.nextInt(8) == 0;
        meanIntervalNs = Choices.drawLogUniform(random, 25, 400) * MILLISECOND_NS;
        maxDurationNs = Choices.drawLogUniform(random, 150, 4000) * MILLISECOND_NS;
        for (ProtocolPhase phase : ProtocolPhase.values()) {
            triggerProbabilities.put(phase, Choices.pickElement(random, List.of(0.0, 0.02, 0.1, 0.4)));
        }
    }

    /** Injects overlapping faults while the cluster runs. All of them are repaired after {@code duration}. */
    public void startRandomFaults(Duration duration) {
        endTimeNs = cluster.getTimeNs() + duration.toNanos();
        fencingTimeNs = random.nextBoolean() ? cluster.getTimeNs() + random.nextLong(duration.toNanos() / 2) : NEVER;
    }

    /**
     * Injects {@code faultCount} faults of one replica, or of two among five voters, during which service is promised, and repairs them after
     * {@code duration}. Returns the venues that may keep the primary's logon until their heartbeat timeout, or that need a relay but have none.
     */
    public List<VenueNode> injectReplicaFaults(int faultCount, Duration duration) {
        FaultTarget target = pickTarget();
        List<FaultTarget> targets = listSimultaneousTargets(target);
        List<Fault> candidates =
                new ArrayList<>(FAULTS.stream().filter(Fault::isServicePromised).toList());
        if (faultCount > 1 || targets.size() > 1) {
            candidates.remove(NetworkFault.VENUE_PARTITION_OF_EACH_REPLICA);
        }
        if (!cluster.hasOnlySimulatedProtocol() && model.allowsOverlappingCrashes()) {
            candidates.addAll(Collections.nCopies(3, FixFault.FROZEN_PROCESS));
        }
        GatewayNode primary = target.getGroup().findPrimary().orElseThrow();
        boolean isPrimarySilent = false;
        for (int count = 0; count < faultCount * targets.size(); count++) {
            Fault fault = Choices.pickElement(random, candidates);
            FaultTarget next = targets.get(count % targets.size());
            injectFault(fault, next, cluster.getTimeNs() + duration.toNanos());
            isPrimarySilent |= SILENT_FAULTS.contains(fault) && next.gateway().equals(primary);
        }
        Predicate<VenueNode> isExempt = venue -> false;
        if (target.getGroup().listVoters().stream().allMatch(voter -> isCutOff(voter, venue -> true))) {
            isExempt = VenueNode::isOuch;
        }
        if (isPrimarySilent || isCutOff(primary, VenueNode::refusesSecondLogon)) {
            isExempt = isExempt.or(VenueNode::refusesSecondLogon);
        }
        return cluster.getVenues().stream().filter(isExempt).toList();
    }

    private boolean isCutOff(GatewayNode gateway, Predicate<VenueNode> venueFilter) {
        return cluster.getVenues().stream()
                .filter(venueFilter)
                .anyMatch(venue -> cluster.getLink(gateway, venue).isBlocked()
                        || cluster.getLink(venue, gateway).isBlocked());
    }

    /** Adds as many voters as the group tolerates besides {@code first}, and every learner. */
    private List<FaultTarget> listSimultaneousTargets(FaultTarget first) {
        ReplicaGroup group = first.getGroup();
        List<GatewayNode> spareVoters = new ArrayList<>(group.listVoters());
        int addedCount = model.getMaxFaultCount(spareVoters) - (spareVoters.remove(first.gateway()) ? 1 : 0);
        List<GatewayNode> added = new ArrayList<>(group.listPeers(first.gateway()).stream()
                .filter(GatewayNode::isLearner)
                .toList());
        for (int count = 0; count < addedCount; count++) {
            added.add(spareVoters.remove(random.nextInt(spareVoters.size())));
        }
        return Stream.concat(Stream.of(first), added.stream().map(gateway -> pickLink(group, gateway)))
                .toList();
    }

    /** Runs {@code action} after a random duration, and at the latest when the faults stop. */
    public void scheduleRepair(String description, Runnable action) {
        repairs.add(new Repair(drawRepairTimeNs(), description, action));
    }

    /** The new process has no data. Returns false, without a call of {@code replacement}, if a peer is faulty. */
    public boolean tryReplaceReplica(GatewayNode old, Supplier<GatewayNode> replacement) {
        return model.tryReplaceReplica(old, replacement);
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        ProtocolPhase phase = ProtocolPhase.findPhase(frame);
        if (phase != null && random.nextDouble() < triggerProbabilities.getOrDefault(phase, 0.0)) {
            trigger = new Trigger(phase, frame.source(), frame.destination());
        }
        if (frame.hasType(WireFrame.Schema.FIX, '2') && frame.source() instanceof VenueNode) {
            repairsEveryFault |= random.nextInt(4) == 0;
        }
        if (isVenueOrder(frame) && frame.source() instanceof GatewayNode sender) {
            unreadRequestTarget = new FaultTarget(cluster, model, sender, frame.destination());
        }
    }

    @Override
    public void onFrameReceived(WireFrame frame) {
        if (isVenueOrder(frame)) {
            unreadRequestTarget = null;
        }
        if (repeatsLogons
                && logonTarget == null
                && (frame.hasType(WireFrame.Schema.VENUE, VenueLogonAcceptedDecoder.TEMPLATE_ID)
                        || frame.hasType(WireFrame.Schema.FIX, 'A')
                        || frame.hasType(WireFrame.Schema.SOUP, 'A'))
                && frame.destination() instanceof GatewayNode primary) {
            logonTarget = new FaultTarget(cluster, model, primary, frame.source());
            logonResetTimeNs = cluster.getTimeNs() + Choices.drawLogUniform(random, 1, 60) * MILLISECOND_NS;
        }
    }

    @Override
    public void onStep() {
        long nowNs = cluster.getTimeNs();
        while (!repairs.isEmpty() && (repairsEveryFault || repairs.element().timeNs() <= nowNs)) {
            Repair repair = repairs.remove();
            LOG.info("Repairing {}", repair.description());
            repair.action().run();
        }
        repairsEveryFault = false;
        if (nowNs < endTimeNs && trigger != null && injectRandomFault(createTarget(trigger))) {
            counter.accept("DURING_" + trigger.phase());
        }
        trigger = null;
        isolateSenderOfUnreadRequest(nowNs);
        resetLastLogon(nowNs);
        if (nowNs < endTimeNs && nowNs >= nextFaultTimeNs) {
            nextFaultTimeNs = nowNs + random.nextLong(2 * meanIntervalNs);
            injectRandomFault(pickTarget());
            if (enabledFaults.contains(DiskFault.ROLLBACK)) {
                model.takeBackup(pickTarget().gateway());
            }
        }
    }

    /** The request then reaches its venue after the successor's logon, which faults at random times rarely cause. */
    private void isolateSenderOfUnreadRequest(long nowNs) {
        if (unreadRequestTarget != null && nowNs >= fencingTimeNs && nowNs + FENCING_ISOLATION_NS <= endTimeNs) {
            fencingTimeNs = NEVER;
            // Some venues admit the successor only after their heartbeat timeout.
            long repairTimeNs = cluster.getVenues().stream().anyMatch(VenueNode::refusesSecondLogon)
                    ? endTimeNs
                    : nowNs + FENCING_ISOLATION_NS;
            injectFault(NetworkFault.ISOLATION, unreadRequestTarget, repairTimeNs);
        }
        unreadRequestTarget = null;
    }

    /** The next logon then often precedes the commit of this one's reconciliation. */
    private void resetLastLogon(long nowNs) {
        if (logonTarget != null && nowNs >= logonResetTimeNs && nowNs < endTimeNs) {
            injectFault(NetworkFault.CONNECTION_RESET, logonTarget, nowNs);
            if (random.nextInt(8) == 0) {
                injectFault(DiskFault.SLOW_DISKS_IN_GROUP, logonTarget, drawRepairTimeNs());
            }
            logonTarget = null;
        }
    }

    private static boolean isVenueOrder(WireFrame frame) {
        return frame.hasType(WireFrame.Schema.VENUE, VenueNewOrderDecoder.TEMPLATE_ID)
                || frame.hasType(WireFrame.Schema.FIX, 'D')
                || frame.findOuchOrder().isPresent();
    }

    private boolean injectRandomFault(FaultTarget target) {
        return injectFault(Choices.pickElement(random, enabledFaults), target, drawRepairTimeNs());
    }

    private long drawRepairTimeNs() {
        long durationNs = random.nextBoolean()
                ? random.nextLong(maxDurationNs)
                : Choices.drawLogUniform(random, MILLISECOND_NS, maxDurationNs);
        return Math.min(endTimeNs, cluster.getTimeNs() + durationNs);
    }

    private boolean injectFault(Fault fault, FaultTarget target, long repairTimeNs) {
        Runnable repair = fault.injectInto(target);
        if (repair != null) {
            String description = fault.name() + " (gateway=" + target.gateway() + ", other=" + target.other() + ")";
            LOG.info("Injected {}", description);
            counter.accept(fault.name());
            repairs.add(new Repair(repairTimeNs, description, repair));
        }
        return repair != null;
    }

    /** Prefers the primary, and the links between replicas. */
    private FaultTarget pickTarget() {
        ReplicaGroup group = Choices.pickElement(random, cluster.getGroups());
        GatewayNode anyReplica = Choices.pickElement(random, group.replicas());
        GatewayNode gateway = random.nextInt(3) == 0 ? group.findPrimary().orElse(anyReplica) : anyReplica;
        return pickLink(group, gateway);
    }

    private FaultTarget pickLink(ReplicaGroup group, GatewayNode gateway) {
        List<? extends Node> others = random.nextInt(3) == 0
                ? group.listPeers(gateway)
                : cluster.getNodes().stream()
                        .filter(node -> !node.equals(gateway))
                        .toList();
        return new FaultTarget(cluster, model, gateway, Choices.pickElement(random, others));
    }

    private FaultTarget createTarget(Trigger cause) {
        boolean targetsSource = cause.source() instanceof GatewayNode
                && (!(cause.destination() instanceof GatewayNode) || random.nextBoolean());
        return targetsSource
                ? new FaultTarget(cluster, model, (GatewayNode) cause.source(), cause.destination())
                : new FaultTarget(cluster, model, (GatewayNode) cause.destination(), cause.source());
    }
}
