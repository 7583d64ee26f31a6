package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.strategy.DayFollower.Position;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.protocol.Event;
import com.rakestone.transport.TransportContext;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Observes each strategy that may have events of the selected accounts, in each of its groups. The configuration names
 * the first ones, and the gateways name the others.
 */
final class DropCopy implements AutoCloseable {
    private static final int MAX_CONCURRENT_SEARCHES = 4;
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private record SourceKey(int strategyId, int groupId) {}

    private final Set<String> accounts;
    private final BiFunction<Integer, GroupRoute, ClientOptions.Builder> optionsFactory;
    private final DropCopyPrinter printer;
    private final TransportContext context;
    private final Map<SourceKey, Source> sources = new LinkedHashMap<>();
    private final Map<Integer, Set<String>> accountsByStrategy = new HashMap<>();
    private final Set<Integer> announcingGroupIds = new HashSet<>();
    private final Set<SourceKey> configuredKeys = new HashSet<>();
    private List<Source> activeSources = List.of();
    private boolean hasSourceChange;
    private boolean hasWarnedOfSearch;
    private long replayedEventCount;

    /** {@code optionsFactory} takes a strategy ID, and throws {@link InvalidInputException} if its key is unreadable. */
    DropCopy(
            Set<String> accounts,
            BiFunction<Integer, GroupRoute, ClientOptions.Builder> optionsFactory,
            DropCopyPrinter printer,
            TransportContext context) {
        this.accounts = accounts;
        this.optionsFactory = optionsFactory;
        this.printer = printer;
        this.context = context;
    }

    /** Adds the strategies of {@code configuration}. Those of a later call may still lack their keys or 'config apply'. */
    void addStrategies(ClusterConfiguration configuration) {
        boolean isFirstCall = sources.isEmpty();
        for (StrategyConfiguration strategy : configuration.strategies()) {
            getAccounts(strategy.id()).addAll(strategy.accounts());
            for (GroupRoute route : StrategyClients.buildRoutes(configuration, strategy.id())) {
                configuredKeys.add(new SourceKey(strategy.id(), route.groupId()));
                if (!Collections.disjoint(accounts, strategy.accounts())) {
                    Source source = addSource(strategy.id(), route, true, findPosition(route.groupId()));
                    source.mustExist |= isFirstCall;
                }
            }
        }
    }

    /** Returns 0 if there was nothing to do. */
    int poll() {
        if (hasSourceChange) {
            hasSourceChange = false;
            Stream<Source> searches = sources.values().stream()
                    .filter(source -> !source.isRequired && !source.isSearched)
                    .limit(MAX_CONCURRENT_SEARCHES);
            activeSources = Stream.concat(sources.values().stream().filter(source -> source.isRequired), searches)
                    .toList();
        }
        return activeSources.stream().mapToInt(Source::poll).sum();
    }

    /** Omits live events, which would hide that another source is unreachable. */
    long getReplayedEventCount() {
        return replayedEventCount;
    }

    /** Returns what is awaited, or empty if every source has the events up to its logon. */
    Optional<String> findPendingSource() {
        return (hasSourceChange ? sources.values() : activeSources)
                .stream().filter(source -> !source.isReady()).findFirst().map(Source::describeStatus);
    }

    @Override
    public void close() {
        sources.values().forEach(Source::closeFollower);
    }

    private Set<String> getAccounts(int strategyId) {
        return accountsByStrategy.computeIfAbsent(strategyId, id -> new HashSet<>());
    }

    private Position findPosition(int groupId) {
        return activeSources.stream()
                .filter(source -> source.route.groupId() == groupId && source.follower != null)
                .findFirst()
                .map(Source::getPosition)
                .orElse(Position.CURRENT_DAY);
    }

    private Source addSource(int strategyId, GroupRoute route, boolean isRequired, Position start) {
        Source source = sources.computeIfAbsent(
                new SourceKey(strategyId, route.groupId()), key -> new Source(strategyId, route));
        if (source.start == null || (source.isSearched && !source.isRequired)) {
            source.start = start;
        }
        source.isRequired |= isRequired;
        hasSourceChange = true;
        return source;
    }

    /** One strategy in one group. Unless it is required, it is only searched once, for the events of a lost account. */
    private final class Source implements DayFollower.Listener {
        final int strategyId;
        final GroupRoute route;
        boolean isRequired;
        boolean isSearched;
        boolean mustExist;

        @Nullable
        Position start;

        /** The strategy's accounts in the day that is being read. Empty with a gateway of release 0.3.0. */
        private final Set<String> announcedAccounts = new HashSet<>();

        /** Those of every day. A group does not announce an account that it does not route. */
        private final Set<String> routedAccounts = new HashSet<>();

        private @Nullable DayFollower follower;
        private long retryTimeNs = context.clock().nanoTime();
        private String lastFailure = "it has not started";

        Source(int strategyId, GroupRoute route) {
            this.strategyId = strategyId;
            this.route = route;
        }

        int poll() {
            try {
                if (follower == null && context.clock().nanoTime() - retryTimeNs >= 0) {
                    ClientOptions.Builder options = optionsFactory
                            .apply(strategyId, route)
                            .observer(true)
                            .maxPendingRequests(1);
                    follower = new DayFollower(options, route.groupId(), Objects.requireNonNull(start), this, context);
                }
                int workCount = follower == null ? 0 : follower.poll();
                if (follower != null && follower.isReady()) {
                    onReady();
                }
                return workCount;
            } catch (InvalidInputException failure) {
                if (mustExist) {
                    throw failure;
                }
                onStartFailure(failure);
            } catch (ClientTerminatedException termination) {
                boolean isRevoked =
                        isRequired && !mustExist && termination.getReason() == TerminationReason.KEY_REVOKED;
                if (isRevoked) {
                    printer.recordGap(
                            "the events of strategy " + strategyId
                                    + " are missing, because its observer key is revoked; use the one that 'config apply' or 'keys revoke' has written");
                }
                if (isRevoked || (follower != null && follower.isRemoved())) {
                    isRequired = false;
                    mustExist = false;
                    if (sources.values().stream().noneMatch(source -> source.isRequired)) {
                        printer.recordGap(
                                "no known strategy trades the accounts any longer, so later events are missing");
                    }
                    endSearch();
                    return 0;
                }
                if (mustExist || (isRequired && termination.getReason() != TerminationReason.UNKNOWN_STRATEGY)) {
                    throw new AdminException(
                            Outcome.REFUSED, "strategy " + strategyId + ": " + termination.getMessage());
                }
                onStartFailure(termination);
            }
            return 0;
        }

        Position getPosition() {
            return follower == null ? Position.CURRENT_DAY : follower.getPosition();
        }

        boolean isReady() {
            return isRequired ? follower != null && follower.isReady() : isSearched;
        }

        String describeStatus() {
            return "no primary sent the events of strategy " + strategyId + " ("
                    + (follower == null ? lastFailure : follower.describeStatus()) + ")";
        }

        void closeFollower() {
            if (follower != null) {
                follower.close();
                follower = null;
            }
        }

        @Override
        public void onEvent(int groupId, Event event) {
            replayedEventCount += isReady() ? 0 : 1;
            DayFollower reader = Objects.requireNonNull(follower);
            Set<String> strategyAccounts = new HashSet<>(getAccounts(strategyId));
            strategyAccounts.removeAll(routedAccounts);
            strategyAccounts.addAll(announcedAccounts);
            if (printer.printEvent(
                    strategyId,
                    strategyAccounts,
                    groupId,
                    reader.getTradingDay(),
                    reader.getFormerOpeningCount(),
                    event)) {
                hasSourceChange |= !isRequired;
                isRequired = true;
                mustExist = true;
            }
        }

        @Override
        public void onPermission(int groupId, int permittedId, String account) {
            announcingGroupIds.add(groupId);
            if (!account.isEmpty() && permittedId == strategyId) {
                announcedAccounts.add(account);
                routedAccounts.add(account);
            }
            if (account.isEmpty() || accounts.contains(account)) {
                addSource(permittedId, route, !account.isEmpty(), getPosition());
            }
        }

        @Override
        public void onDayStart() {
            announcedAccounts.clear();
        }

        @Override
        public void onMissedDays(int lastDay, int retainedDay) {
            if (isRequired) {
                printer.recordGap("group " + route.groupId() + " no longer retains trading day " + lastDay
                        + ", so events of strategy " + strategyId + " from that day until trading day " + retainedDay
                        + " opened may be missing");
            }
        }

        /** A gateway of release 0.3.0 announces no permission, so each strategy of its group is searched. */
        private void onReady() {
            if (announcingGroupIds.add(route.groupId())) {
                configuredKeys.stream()
                        .filter(key -> key.groupId() == route.groupId())
                        .forEach(key -> addSource(key.strategyId(), route, false, getPosition()));
            }
            if (!isRequired) {
                endSearch();
            }
        }

        private void onStartFailure(RuntimeException failure) {
            closeFollower();
            lastFailure = String.valueOf(failure.getMessage());
            retryTimeNs = context.clock().nanoTime() + RETRY_INTERVAL_NS;
            if (isRequired) {
                return;
            }
            if (!hasWarnedOfSearch) {
                hasWarnedOfSearch = true;
                printer.printWarning(
                        "if strategy " + strategyId + ", or another that cannot be observed, lost one of the"
                                + " accounts in this trading day, its events are omitted: " + lastFailure);
            }
            endSearch();
        }

        private void endSearch() {
            closeFollower();
            isSearched = true;
            hasSourceChange = true;
        }
    }
}
