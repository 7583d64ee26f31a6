package com.rakestone.config;

import com.rakestone.transport.tls.TlsMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the configuration of a standard layout. */
public final class ClusterBuilder {
    public static final List<String> DEFAULT_VENUES = List.of("ALPHA", "BRAVO", "CHARLIE", "DELTA");
    public static final int DEFAULT_STRATEGY_COUNT = 60;

    private static final List<AdminKeyConfiguration> ADMIN_KEYS = List.of(
            new AdminKeyConfiguration(1, "view", AdminRole.VIEW, 1),
            new AdminKeyConfiguration(2, "risk", AdminRole.RISK, 1),
            new AdminKeyConfiguration(3, "operate", AdminRole.OPERATE, 1));

    private Layout layout = Layout.SHARED;
    private int accountGroupCount = 2;
    private int voterCount = GroupConfiguration.DEFAULT_VOTER_COUNT;
    private int learnerCount;
    private IntUnaryOperator primaryPriorities = replicaId -> 0;
    private List<String> venueNames = DEFAULT_VENUES;
    private List<StrategyConfiguration> strategies = createStrategies(DEFAULT_STRATEGY_COUNT);
    private Map<String, Integer> groupIdsByAccount = Map.of();
    private Path venueParentDirectory = Path.of("data");
    private VenueSwitches venueSwitches = VenueSwitches.DEFAULTS;
    private Predicate<String> isFixVenue = name -> false;
    private List<String> fixOverrides = List.of();
    private BiFunction<String, List<String>, List<List<String>>> accountSplitter =
            (venue, accounts) -> List.of(accounts);
    private Predicate<String> isOuchVenue = name -> false;
    private List<String> ouchOverrides = List.of();
    private boolean hasFixSpares;
    private boolean hasFixDropCopies;
    private ToIntBiFunction<String, Integer> poolSizes = (venue, groupId) -> 1;
    private final List<String> overrides = new ArrayList<>();

    /** Returns strategies 1 to {@code count}. Strategy N trades the account {@code ACCOUNTN}. */
    public static List<StrategyConfiguration> createStrategies(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> new StrategyConfiguration(id, List.of("ACCOUNT" + id)))
                .toList();
    }

    public ClusterBuilder layout(Layout layout) {
        this.layout = layout;
        return this;
    }

    /** Sets the number of groups of the per-account layout. The other layouts imply theirs. */
    public ClusterBuilder groupCount(int groupCount) {
        accountGroupCount = groupCount;
        return this;
    }

    /** Sets the members of each group. */
    public ClusterBuilder memberCounts(int voterCount, int learnerCount) {
        if ((voterCount != 3 && voterCount != 5)
                || learnerCount < 0
                || learnerCount > GroupConfiguration.MAX_LEARNER_COUNT) {
            throw new InvalidInputException("expected 3 or 5 replicas and 0 to %d learners, got %d and %d"
                    .formatted(GroupConfiguration.MAX_LEARNER_COUNT, voterCount, learnerCount));
        }
        this.voterCount = voterCount;
        this.learnerCount = learnerCount;
        return this;
    }

    /** {@code prioritiesByReplicaId} applies to each group. */
    public ClusterBuilder primaryPriorities(IntUnaryOperator prioritiesByReplicaId) {
        primaryPriorities = prioritiesByReplicaId;
        return this;
    }

    public ClusterBuilder durability(Durability durability) {
        return addOverrides(List.of("durability=" + durability));
    }

    public ClusterBuilder venueNames(List<String> venueNames) {
        this.venueNames = List.copyOf(venueNames);
        return this;
    }

    /** Sets the parent of the venues' data directories, which may be relative to the cluster's directory. */
    public ClusterBuilder venueParentDirectory(Path venueParentDirectory) {
        this.venueParentDirectory = venueParentDirectory;
        return this;
    }

    public ClusterBuilder venueSwitches(VenueSwitches venueSwitches) {
        this.venueSwitches = venueSwitches;
        return this;
    }

    /** Makes the selected venues local FIX acceptors, with {@code assignments} in their {@code fix} tables. */
    public ClusterBuilder fixVenues(Predicate<String> isFixVenue, List<String> assignments) {
        this.isFixVenue = isFixVenue;
        fixOverrides = List.copyOf(assignments);
        return this;
    }

    /** Makes the selected venues local OUCH venues, with {@code assignments} in their {@code ouch} tables. */
    public ClusterBuilder ouchVenues(Predicate<String> isOuchVenue, List<String> assignments) {
        this.isOuchVenue = isOuchVenue;
        ouchOverrides = List.copyOf(assignments);
        return this;
    }

    /** Gives each pool of FIX sessions a standby. */
    public ClusterBuilder fixSpares(boolean isEnabled) {
        hasFixSpares = isEnabled;
        return this;
    }

    /** Gives each group a drop-copy session at each of its FIX venues. */
    public ClusterBuilder fixDropCopies(boolean isEnabled) {
        hasFixDropCopies = isEnabled;
        return this;
    }

    /** Spreads each group's accounts over up to {@code count} sessions at each FIX venue. */
    public ClusterBuilder fixSessionCount(int count) {
        return accountSplitter((venue, accounts) -> !isFixVenue.test(venue)
                ? List.of(accounts)
                : IntStream.range(0, Math.min(count, accounts.size()))
                        .mapToObj(sessionIndex -> IntStream.range(0, accounts.size())
                                .filter(index -> index % count == sessionIndex)
                                .mapToObj(accounts::get)
                                .toList())
                        .toList());
    }

    /** {@code splitter} maps a venue's name and a group's accounts to the accounts of each session. */
    public ClusterBuilder accountSplitter(BiFunction<String, List<String>, List<List<String>>> splitter) {
        accountSplitter = splitter;
        return this;
    }

    /** {@code sizes} maps a venue's name and a group's ID to the active sessions in each of their pools. */
    public ClusterBuilder poolSizes(ToIntBiFunction<String, Integer> sizes) {
        poolSizes = sizes;
        return this;
    }

    public ClusterBuilder strategies(List<StrategyConfiguration> strategies) {
        this.strategies = List.copyOf(strategies);
        return this;
    }

    public List<StrategyConfiguration> getStrategies() {
        return strategies;
    }

    /** Assigns accounts to the groups of the per-account layout. By default they are assigned round-robin. */
    public ClusterBuilder groupIdsByAccount(Map<String, Integer> groupIdsByAccount) {
        this.groupIdsByAccount = Map.copyOf(groupIdsByAccount);
        return this;
    }

    /** Adds assignments for {@link ClusterConfiguration#withOverrides}. */
    public ClusterBuilder addOverrides(List<String> assignments) {
        overrides.addAll(assignments);
        return this;
    }

    /** Returns a configuration whose files are in {@code directory}, with one of {@code addresses} for each listener. */
    public ClusterConfiguration build(long clusterId, Path directory, Supplier<Address> addresses) {
        List<GroupConfiguration> groups = IntStream.rangeClosed(1, getGroupCount())
                .mapToObj(groupId -> createGroup(groupId, directory, addresses))
                .toList();
        List<VenueConfiguration> venues = new ArrayList<>();
        for (String name : venueNames) {
            int venueId = venues.size() + 1;
            VenueConfiguration venue = new VenueConfiguration(
                    venueId,
                    name,
                    addresses.get(),
                    addresses.get(),
                    Optional.empty(),
                    directory.resolve(venueParentDirectory).resolve("venue-" + venueId),
                    1,
                    venueSwitches);
            if (isOuchVenue.test(name)) {
                venues.add(venue.withOuch(createOuchSettings()));
            } else {
                venues.add(isFixVenue.test(name) ? venue.withFix(createFixSettings(name)) : venue);
            }
        }
        ClusterConfiguration configuration = new ClusterConfiguration(
                ClusterConfiguration.FORMAT_VERSION,
                clusterId,
                directory.resolve("keys"),
                directory.resolve("symbols.csv"),
                directory.resolve("limits.csv"),
                Durability.DISK,
                TlsMode.AUTO,
                false,
                GatewaySettings.DEFAULTS,
                CapacitySettings.DEFAULTS,
                groups,
                venues,
                createSessions(),
                ADMIN_KEYS,
                strategies);
        return overrides.isEmpty() ? configuration : configuration.withOverrides(overrides);
    }

    /** A local acceptor has no schedule, so the gateway resets its sequence numbers. */
    private FixVenueSettings createFixSettings(String venueName) {
        return FixVenueSettings.create(venueName)
                .withOverrides(List.of("sequence_reset=logon", "post_only_reject_texts=['VENUE_POST_ONLY']"))
                .withOverrides(fixOverrides);
    }

    /** The Nth account has the Group ID N, by which a local venue's ledger names it. */
    private OuchVenueSettings createOuchSettings() {
        List<String> accounts = listAccounts();
        String groupIds = IntStream.range(0, accounts.size())
                .mapToObj(index -> "'" + accounts.get(index) + "=" + (index + 1) + "'")
                .collect(Collectors.joining(",", "group_ids=[", "]"));
        return OuchVenueSettings.create()
                .withOverrides(List.of("time_zone=UTC", "announce_trading_day=true", groupIds))
                .withOverrides(ouchOverrides);
    }

    private int getGroupCount() {
        return switch (layout) {
            case SHARED -> 1;
            case PER_VENUE -> venueNames.size();
            case PER_ACCOUNT -> accountGroupCount;
        };
    }

    private GroupConfiguration createGroup(int groupId, Path directory, Supplier<Address> addresses) {
        List<ReplicaConfiguration> members = IntStream.range(0, voterCount + learnerCount)
                .mapToObj(replicaId -> new ReplicaConfiguration(
                        addresses.get(),
                        addresses.get(),
                        addresses.get(),
                        addresses.get(),
                        Optional.empty(),
                        directory.resolve("data/gateway-" + groupId + "-" + replicaId),
                        primaryPriorities.applyAsInt(replicaId)))
                .map(replica ->
                        strategies.stream().anyMatch(strategy -> strategy.fix().isPresent())
                                ? replica.withFixAddress(addresses.get())
                                : replica)
                .toList();
        return new GroupConfiguration(
                groupId, members.subList(0, voterCount), members.subList(voterCount, members.size()), List.of());
    }

    private List<SessionConfiguration> createSessions() {
        List<SessionConfiguration> sessions = new ArrayList<>();
        for (int groupId = 1; groupId <= getGroupCount(); groupId++) {
            List<String> accounts = layout == Layout.PER_ACCOUNT ? getAccountsOfGroup(groupId) : List.of();
            for (String venue : layout == Layout.PER_VENUE ? venueNames.subList(groupId - 1, groupId) : venueNames) {
                for (List<String> sessionAccounts : splitAccounts(venue, accounts)) {
                    addPool(sessions, venue, groupId, sessionAccounts);
                }
                if (hasFixDropCopies && isFixVenue.test(venue) && !isOuchVenue.test(venue)) {
                    int sessionId = sessions.size() + 1;
                    FixSessionSettings fix = new FixSessionSettings("FIRM" + sessionId)
                            .withDropCopy(new FixDropCopySettings(venue + "COPY", Optional.empty()));
                    sessions.add(new SessionConfiguration(sessionId, venue, groupId, List.of(), Optional.of(fix)));
                }
            }
        }
        return sessions;
    }

    private void addPool(List<SessionConfiguration> sessions, String venue, int groupId, List<String> accounts) {
        boolean isOuch = isOuchVenue.test(venue);
        boolean isFix = !isOuch && isFixVenue.test(venue);
        int activeCount = poolSizes.applyAsInt(venue, groupId);
        for (int index = 0; index < activeCount + (isFix && hasFixSpares ? 1 : 0); index++) {
            int sessionId = sessions.size() + 1;
            Optional<FixSessionSettings> fix =
                    isFix ? Optional.of(new FixSessionSettings("FIRM" + sessionId)) : Optional.empty();
            Optional<OuchSessionSettings> ouch =
                    isOuch ? Optional.of(new OuchSessionSettings("U" + sessionId, Optional.empty())) : Optional.empty();
            sessions.add(new SessionConfiguration(
                    sessionId, venue, groupId, accounts, index == activeCount, false, fix, ouch));
        }
    }

    /** Returns the accounts of each session. If {@code accounts} is empty, the first one takes every unlisted account. */
    private List<List<String>> splitAccounts(String venue, List<String> accounts) {
        if (!accounts.isEmpty()) {
            return accountSplitter.apply(venue, accounts);
        }
        return Stream.concat(
                        Stream.of(accounts),
                        accountSplitter.apply(venue, listAccounts()).stream().skip(1))
                .toList();
    }

    private List<String> listAccounts() {
        return strategies.stream()
                .flatMap(strategy -> strategy.accounts().stream())
                .distinct()
                .toList();
    }

    private List<String> getAccountsOfGroup(int groupId) {
        List<String> allAccounts = listAccounts();
        List<String> accounts = IntStream.range(0, allAccounts.size())
                .filter(index -> groupIdsByAccount.getOrDefault(allAccounts.get(index), index % accountGroupCount + 1)
                        == groupId)
                .mapToObj(allAccounts::get)
                .toList();
        if (accounts.isEmpty()) {
            throw new InvalidInputException(
                    "group " + groupId + " of " + accountGroupCount + " would have no account; use fewer groups");
        }
        return accounts;
    }
}
