package com.rakestone.simulation.operator;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.Invariants;
import com.rakestone.simulation.invariant.JournalIndexes;
import com.rakestone.simulation.invariant.PositionModel;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Halts, kills, direct cancels, limit changes and position loads. Each is recorded in the model that checks it. */
final class RiskOperations {
    private static final Logger LOG = LoggerFactory.getLogger(RiskOperations.class);
    private static final int MAX_LOADED_QUANTITY = 3000;
    private static final int MAX_CUTOFF_AGE_MS = 500;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final RandomGenerator random;
    private final Invariants invariants;
    private final DayOperations days;
    private final Function<String, AccountLimits> limitsFactory;
    private final Set<HaltTarget> haltedTargets = new LinkedHashSet<>();

    /** The kill that follows a direct cancel can be journaled after a resume. */
    private final Set<HaltTarget> directCancelTargets = new LinkedHashSet<>();

    RiskOperations(
            SimulatedCluster cluster,
            Invariants invariants,
            DayOperations days,
            Function<String, AccountLimits> limitsFactory) {
        this.cluster = cluster;
        this.invariants = invariants;
        this.days = days;
        this.limitsFactory = limitsFactory;
        operator = cluster.getOperator();
        random = cluster.getRandom();
    }

    void haltOrders(boolean isKill) {
        HaltTarget target = Choices.pickElement(
                random,
                List.of(
                        HaltTarget.FIRM,
                        HaltTarget.ofAccount(Choices.pickElement(random, cluster.listAccounts())),
                        HaltTarget.ofSymbol(Choices.pickElement(random, ClusterOptions.SYMBOLS)
                                .symbol()),
                        HaltTarget.ofStrategy(Choices.pickElement(random, cluster.getStrategies())
                                .getStrategyId()),
                        HaltTarget.ofVenue(
                                Choices.pickElement(random, cluster.getVenues()).getId())));
        LOG.info("Halting {}", target);
        List<GroupResult> results = executeHalt(target, isKill ? new Command.Kill(target) : new Command.Halt(target));
        invariants.getHalts().recordHalt(target, isKill, results);
        haltedTargets.add(target);
        if (days.isEveryGroupTrading() && (target.equals(HaltTarget.FIRM) || random.nextInt(3) != 0)) {
            resumeAfterDelay(target);
        }
    }

    /** Sometimes tries an outdated file first. If that reports success, the halt must hold in the whole firm. */
    private List<GroupResult> executeHalt(HaltTarget target, Command command) {
        if (cluster.getGroups().size() > 1 && random.nextInt(3) == 0) {
            ClusterConfiguration outdated = ConfigurationEditor.createOutdatedFile(cluster.getConfiguration(), random);
            List<GroupResult> results = operator.executeWithFile(outdated, target, command);
            if (!results.isEmpty() && results.stream().allMatch(result -> result.outcome() == Outcome.DONE)) {
                return results;
            }
        }
        return operator.executeInScope(target, command);
    }

    /** A failed attempt may have reached the venue. */
    void cancelDirectly(VenueNode venue) {
        HaltTarget target = HaltTarget.ofVenue(venue.getId());
        directCancelTargets.add(target);
        try {
            venue.cancelOrdersDirectly();
            invariants.getHalts().recordDirectCancel(venue);
        } catch (UncheckedIOException failure) {
            LOG.info("The direct cancel failed: {}", failure.getMessage());
        }
        resumeAfterDelay(target);
        haltedTargets.add(target);
    }

    void resumeOneTarget() {
        haltedTargets.stream().findFirst().ifPresent(this::resumeOrders);
    }

    void changeLimits() {
        invariants.getHistory().changeLimits(limitsFactory.apply(Choices.pickElement(random, cluster.listAccounts())));
    }

    /** Sometimes raises a band or an exchange rate for a while. The checker's constant values then remain lower bounds. */
    void updateSymbols(int groupId) {
        if (random.nextInt(8) == 0) {
            SymbolDefinition symbol = Choices.pickElement(random, cluster.getSymbols());
            Optional<Valuation> raised = symbol.valuation()
                    .filter(valuation -> !valuation.currency().isEmpty() && random.nextBoolean())
                    .map(valuation -> valuation.withExchangeRate(valuation.exchangeRate() * 3 / 2));
            long raisedPrice = symbol.referencePrice() * 51 / 50;
            if (raised.isEmpty()) {
                invariants.getHistory().recordRaisedReferencePrice(symbol.symbol(), raisedPrice);
            }
            Command command = raised.<Command>map(
                            valuation -> new Command.SetExchangeRate(valuation.currency(), valuation.exchangeRate()))
                    .orElseGet(() -> new Command.SetReferencePrices(
                            Map.of(symbol.symbol(), raisedPrice), Map.of(symbol.symbol(), symbol.getScale())));
            LOG.info("Raising a valuation: {}", command);
            invariants
                    .getHistory()
                    .recordRaisedValuation(raised.map(symbol::withValuation).orElse(symbol));
            operator.executeCommand(groupId, command);
            cluster.runFor(Duration.ofMillis(random.nextInt(200)));
        }
        operator.executeCommand(groupId, new Command.ApplySymbols(cluster.getSymbols()));
    }

    void changeScopeLimits() {
        HaltTarget target = random.nextInt(3) == 0
                ? HaltTarget.FIRM
                : HaltTarget.ofStrategy(
                        Choices.pickElement(random, cluster.getStrategies()).getStrategyId());
        setScopeLimits(target, type -> random.nextBoolean() ? LimitType.NONE : drawScopeLimit(type));
    }

    private long drawScopeLimit(ScopeLimitType type) {
        return switch (type) {
            case MAX_ORDERS_PER_SECOND -> Choices.drawLogUniform(random, 3, 100);
            case MAX_OPEN_NOTIONAL -> Choices.drawLogUniform(random, 300, 8000) * ClusterOptions.REFERENCE_PRICE;
            case MAX_DENIALS_PER_SECOND -> Choices.drawLogUniform(random, 2, 60);
            case MAX_IDENTICAL_ORDERS -> random.nextInt(1, 4);
        };
    }

    private void setScopeLimits(HaltTarget target, Function<ScopeLimitType, Long> limitsByType) {
        Map<ScopeLimitType, Long> limits = new EnumMap<>(ScopeLimitType.class);
        ScopeLimitType.ALL.stream()
                .filter(type -> type.isValidFor(target.scope()))
                .forEach(type -> limits.put(type, limitsByType.apply(type)));
        LOG.info("Limiting {} to {}", target, limits);
        invariants.getHistory().getScopeLimits().changeLimits(target, limits);
        if (target.scope() == HaltScope.STRATEGY) {
            // The breaker may halt it at any time.
            haltedTargets.add(target);
        }
    }

    /** Changes limits during an interrupted account move. Returns the step that must run once the move has ended. */
    Runnable beginLimitChange(ClusterConfiguration file) {
        AccountLimits limits = limitsFactory.apply(Choices.pickElement(random, cluster.listAccounts()));
        long requestTimeNs = cluster.getTimeNs();
        List<GroupResult> results = operator.executeWithFile(
                file, HaltTarget.ofAccount(limits.account()), new Command.SetLimits(LimitValues.ofAccount(limits)));
        return () -> {
            if (results.stream().allMatch(result -> result.outcome() == Outcome.DONE)) {
                requireLimitsInForce(limits);
            }
            if (results.stream().allMatch(result -> result.outcome() == Outcome.REFUSED)) {
                invariants.getHistory().changeLimits(limits);
            } else {
                invariants.getHistory().repeatLimitChange(limits, results, requestTimeNs);
            }
        };
    }

    private void requireLimitsInForce(AccountLimits limits) {
        for (GroupResult result : operator.executeInScope(
                HaltTarget.ofAccount(limits.account()), new Command.QueryLimits(limits.account()))) {
            List<LimitValues> rows = result.getData(ResultData.LimitRows.class).rows();
            if (!rows.contains(LimitValues.ofAccount(limits))) {
                throw new AssertionError(
                        "LIMIT_CHANGE_LOST: group " + result.groupId() + " has " + rows + "; expected " + limits);
            }
        }
    }

    void loadPositions() {
        PositionLoad.Mode mode = Choices.pickElement(random, List.of(PositionLoad.Mode.values()));
        List<OpeningPosition> fileRows = new ArrayList<>();
        List<OpeningPosition> expectedPositions = new ArrayList<>();
        for (String account : cluster.listAccounts()) {
            for (SymbolDefinition symbol : ClusterOptions.SYMBOLS) {
                if (random.nextBoolean()) {
                    long quantity = Choices.drawLogUniform(random, 1, MAX_LOADED_QUANTITY);
                    fileRows.add(
                            new OpeningPosition(account, symbol.symbol(), random.nextBoolean() ? quantity : -quantity));
                } else if (mode == PositionLoad.Mode.LOAD) {
                    expectedPositions.add(new OpeningPosition(account, symbol.symbol(), 0));
                }
            }
        }
        expectedPositions.addAll(fileRows);
        long cutoffNs = drawCutoffNs(mode);
        LOG.info("{} of {} as of {}", mode, expectedPositions, cutoffNs);
        long requestTimeNs = cluster.getTimeNs();
        JournalIndexes before = JournalIndexes.of(operator.executeInEveryGroup(new Command.QueryTopology()));
        List<GroupResult> results = Outcomes.listDoneResults(() -> loadFile(fileRows, mode, cutoffNs));
        operator.awaitCutConfirmation();
        JournalIndexes after = JournalIndexes.of(results);
        for (OpeningPosition position : expectedPositions) {
            int groupId = cluster.getConfiguration()
                    .buildRoutes()
                    .getGroupIds(position.account())
                    .get(0);
            if (after.hasGroup(groupId)) {
                invariants
                        .getHistory()
                        .recordLoad(
                                new PositionModel.Load(
                                        position,
                                        days.getDay(groupId),
                                        mode == PositionLoad.Mode.SET || days.isClosed(groupId),
                                        before,
                                        after,
                                        cutoffNs),
                                requestTimeNs);
            }
        }
    }

    void removeRestrictions() {
        invariants.getHistory().getScopeLimits().requireLimitsInForce();
        invariants
                .getHistory()
                .getScopeLimits()
                .listTargets()
                .forEach(target -> setScopeLimits(target, type -> LimitType.NONE));
        haltedTargets.addAll(directCancelTargets);
        List.copyOf(haltedTargets).forEach(this::resumeOrders);
        cluster.listAccounts()
                .forEach(account -> invariants
                        .getHistory()
                        .changeLimits(ClusterOptions.disableOptionalLimits(ClusterOptions.createAmpleLimits(account))));
    }

    /** Only a FIX venue states times. With several groups, the model would also need each group's outcome. */
    private long drawCutoffNs(PositionLoad.Mode mode) {
        boolean canStateCutoff = mode != PositionLoad.Mode.SET
                && cluster.getGroups().size() == 1
                && cluster.getVenues().stream().allMatch(VenueNode::isFix);
        return canStateCutoff && random.nextInt(4) != 0
                ? cluster.getWallClockTimeNs()
                        - TimeUnit.MILLISECONDS.toNanos(Choices.drawLogUniform(random, 1, MAX_CUTOFF_AGE_MS))
                : 0;
    }

    private List<GroupResult> loadFile(List<OpeningPosition> rows, PositionLoad.Mode mode, long cutoffNs) {
        PositionLoad load = new PositionLoad(operator.createRequests(cluster.getConfiguration()));
        load.planChanges(rows, mode, cutoffNs);
        return load.applyChanges(operator.createOrigin());
    }

    private void resumeAfterDelay(HaltTarget target) {
        cluster.runFor(Duration.ofMillis(random.nextInt(100)));
        resumeOrders(target);
    }

    private void resumeOrders(HaltTarget target) {
        LOG.info("Resuming {}", target);
        invariants
                .getHalts()
                .recordResume(
                        target,
                        () -> invariants
                                .getHistory()
                                .getScopeLimits()
                                .recordLimits(target, operator.executeInScope(target, new Command.Resume(target))));
        haltedTargets.remove(target);
    }
}
