package com.rakestone.simulation;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.ResumingTrader;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.RestoreCheck;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.simulation.procedure.SitePromotion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A seeded run that loses whole groups under traffic, restores them from backups or promotes their learners, and confirms the restores. */
final class RestoreRun {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Operator operator;
    private final PathCounter paths;
    private final List<ResumingTrader> traders;
    private final RestoreCheck check;
    private final Map<Integer, Backup> backupsByGroup = new TreeMap<>();

    private int tradingDay = ClusterOptions.FIRST_TRADING_DAY;

    RestoreRun(RandomGenerator optionsRandom, Layout layout, PathCounter paths) {
        this.paths = paths;
        long clusterSeed = optionsRandom.nextLong();
        ClusterOptions options = RandomOptions.drawOptions(optionsRandom, layout);
        options.builder.memberCounts(optionsRandom.nextInt(5) == 0 ? 5 : 3, optionsRandom.nextInt(3) == 0 ? 1 : 0);
        cluster = new SimulatedCluster(clusterSeed, options);
        random = cluster.getRandom();
        operator = cluster.getOperator();
        cluster.getStrategies().forEach(StrategyNode::kill);
        if (random.nextBoolean()) {
            RandomOptions.drawLatencies(cluster);
        }
        traders = cluster.getStrategies().stream()
                .map(strategy -> new ResumingTrader(cluster, strategy.getStrategyId(), false))
                .toList();
        traders.forEach(cluster::addListener);
        check = new RestoreCheck(cluster, traders);
    }

    void runRestores() {
        cluster.runUntilSettled();
        traders.forEach(trader -> trader.setTrading(true));
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            takeBackups();
            loseAndRestoreGroups();
        }
        traders.forEach(trader -> trader.setTrading(false));
        cluster.runUntil(() -> traders.stream().allMatch(ResumingTrader::isIdle));
        cluster.runUntilSettled();
        requireProgress();
    }

    /** A second restore may use the backup of the first. */
    private void takeBackups() {
        for (ReplicaGroup group : cluster.getGroups()) {
            if (!backupsByGroup.containsKey(group.id()) || random.nextBoolean()) {
                runTraffic();
                backupsByGroup.put(group.id(), operator.takeBackup(Choices.pickElement(random, group.replicas())));
            }
        }
        runTraffic();
        if (random.nextInt(3) == 0) {
            paths.countPath("admin", "DAY_OPEN_BEFORE_RESTORE");
            tradingDay++;
            rollDay();
            runTraffic();
        }
    }

    private void loseAndRestoreGroups() {
        ReplicaGroup firstGroup = Choices.pickElement(random, cluster.getGroups());
        List<ReplicaGroup> lostGroups = cluster.getGroups().stream()
                .filter(group -> group.equals(firstGroup) || random.nextInt(4) == 0)
                .toList();
        List<GatewayNode> returningHosts = new ArrayList<>();
        for (ReplicaGroup group : lostGroups) {
            cluster.runUntil(() -> group.findPrimary().isPresent());
            check.onGroupLost(group);
            group.replicas().forEach(GatewayNode::losePower);
            group.replicas().stream()
                    .filter(GatewayNode::isLearner)
                    .findFirst()
                    .ifPresent(learner -> returningHosts.addAll(promoteLearner(group, learner)));
            paths.countPath("admin", "RESTORE");
        }
        GroupRestores.restoreGroups(cluster, lostGroups, backupsByGroup);
        returningHosts.forEach(GatewayNode::start);
        if (!returningHosts.isEmpty()) {
            lostGroups.forEach(group -> SitePromotion.announceVoters(cluster, group));
            traders.forEach(ResumingTrader::restartInstance);
        }
        // A group whose backup is of the first day may have lost two openings.
        for (int lostDay = ClusterOptions.FIRST_TRADING_DAY + 1; lostDay <= tradingDay; lostDay++) {
            cluster.runFor(Duration.ofMillis(random.nextInt(100)));
            int openedDay = lostDay;
            if (lostGroups.stream().anyMatch(group -> queryTradingDay(group) < openedDay)) {
                GroupRestores.openLostDay(cluster, lostDay);
            }
        }
        lostGroups.forEach(group -> GroupRestores.awaitReplay(cluster, group));
        runTraffic();
        check.onConfirmation();
        lostGroups.forEach(group -> operator.confirmRestore(group.id()));
        cluster.runFor(Duration.ofMillis(50));
        check.startAllocationCheck();
        runTraffic();
    }

    /** Returns the learner and the lost voters, which start again once the new site has taken over. */
    private List<GatewayNode> promoteLearner(ReplicaGroup group, GatewayNode learner) {
        paths.countPath("admin", "PROMOTION");
        backupsByGroup.put(group.id(), learner.writeLearnerBackup());
        List<GatewayNode> hosts = new ArrayList<>(SitePromotion.replaceVoters(cluster, group, true));
        hosts.add(learner);
        return hosts;
    }

    private int queryTradingDay(ReplicaGroup group) {
        return operator.executeCommand(group.id(), new Command.QueryGroupState())
                .getData(ResultData.GroupState.class)
                .tradingDay();
    }

    private void rollDay() {
        List<ReplicaGroup> groups = cluster.getGroups();
        groups.forEach(group -> operator.executeCommand(group.id(), new Command.CloseDay()));
        cluster.runUntil(() -> groups.stream().allMatch(ReplicaGroup::isDayClosed));
        groups.forEach(group -> operator.executeCommand(group.id(), new Command.OpenDay(tradingDay)));
    }

    private void runTraffic() {
        cluster.runFor(Duration.ofMillis(Choices.drawLogUniform(random, 20, 500)));
        if (random.nextInt(3) == 0) {
            Choices.pickElement(random, traders).restartInstance();
        }
    }

    /** The close ends the executions, for the checks. After the reopening, with ample limits, each order must be acked. */
    private void requireProgress() {
        operator.executeInEveryGroup(new Command.CloseDay());
        cluster.runUntil(() -> cluster.getGroups().stream().allMatch(ReplicaGroup::isDayClosed));
        awaitSilentVenues();
        check.checkSettledState(tradingDay);
        operator.executeInEveryGroup(new Command.ReopenDay(tradingDay));
        LimitTable limits = new LimitTable(
                cluster.listAccounts().stream()
                        .map(ClusterOptions::createAmpleLimits)
                        .map(ClusterOptions::disableOptionalLimits)
                        .toList(),
                List.of());
        cluster.getGroups()
                .forEach(group -> operator.executeCommand(
                        group.id(),
                        new Command.ApplyLimits(
                                new GroupCommands(cluster.getConfiguration(), group.id()).selectLimits(limits),
                                false)));
        cluster.runUntilSettled();
        traders.forEach(this::requireAcks);
    }

    private void awaitSilentVenues() {
        cluster.runUntil(() -> {
            long rowCount = countLedgerRows();
            cluster.runFor(Duration.ofMillis(300));
            return rowCount == countLedgerRows();
        });
    }

    private long countLedgerRows() {
        return cluster.getVenues().stream()
                .mapToLong(venue -> venue.getRows().size())
                .sum();
    }

    private void requireAcks(ResumingTrader trader) {
        List<Long> probeIds = trader.sendProbeOrders();
        cluster.runUntil(trader::isIdle);
        List<Event> outcomes = trader.getEventsByGroup().values().stream()
                .flatMap(List::stream)
                .filter(event -> event.isOutcome() && probeIds.contains(event.clientOrderId))
                .toList();
        if (outcomes.stream().filter(event -> event.type == EventType.ACKED).count() != probeIds.size()) {
            throw new AssertionError("NO_PROGRESS: after the restore, orders " + probeIds + " got " + outcomes);
        }
    }
}
