package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TlsMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The contents of cluster.toml. Every instance is valid: the constructor checks references and routing rules.
 *
 * @param version the version of the file format
 * @param symbolsFile the symbols of a new group and of the simulated venues
 * @param limitsFile the limits of a new group; afterwards its journal holds them
 * @param tlsOptional makes listeners accept both TLS and plaintext, so that {@code tls} can change by rolling restarts.
 *     Off by default, because it admits plaintext (journal/tls.md)
 */
public record ClusterConfiguration(
        @Range(min = FORMAT_VERSION, max = FORMAT_VERSION) int version,
        @Range(min = 1) long clusterId,
        Path keyDirectory,
        Path symbolsFile,
        Path limitsFile,
        @Default("'disk'") Durability durability,
        @Default("'auto'") TlsMode tls,
        @Default("false") boolean tlsOptional,
        @Default("{}") GatewaySettings gateway,
        @Default("{}") CapacitySettings capacities,
        List<GroupConfiguration> groups,
        List<VenueConfiguration> venues,
        List<SessionConfiguration> sessions,
        List<AdminKeyConfiguration> adminKeys,
        @Default("[]") List<StrategyConfiguration> strategies) {
    public static final int FORMAT_VERSION = 1;

    /** The highest ID of a group, venue, session, strategy or admin key. */
    public static final int MAX_ID = 65_534;

    public ClusterConfiguration {
        groups = List.copyOf(groups);
        venues = List.copyOf(venues);
        sessions = List.copyOf(sessions);
        adminKeys = List.copyOf(adminKeys);
        strategies = List.copyOf(strategies);
        ConfigurationRules.checkNodes(groups, venues);
        ConfigurationRules.checkTlsHosts(groups, venues, tls);
        ConfigurationRules.checkSessions(sessions, groups, venues);
        ConfigurationRules.checkOuchSessions(sessions, venues);
        ConfigurationRules.checkFixSessions(sessions, venues);
        ConfigurationRules.checkWatchdog(gateway, durability);
        ConfigurationRules.checkAdminKeys(adminKeys);
        ConfigurationRules.checkStrategies(strategies, new Routes(sessions));
        ConfigurationRules.checkFixClients(strategies, groups, new Routes(sessions));
    }

    /** Reads {@code file}, or throws an {@link InvalidInputException} that names the line, key and value. */
    public static ClusterConfiguration read(Path file) {
        return Toml.read(file, ClusterConfiguration.class);
    }

    public void write(Path file) {
        Toml.write(file, this);
    }

    /** Returns whether connections to {@code address} use TLS. */
    public boolean usesTls(Address address) {
        return tls.isEnabledFor(address.host());
    }

    /** Returns the address of a replica's live page, in the form that a browser sends as its origin. */
    public String getPageUrl(int groupId, int replicaId) {
        Address address = getGroup(groupId).getReplica(replicaId).httpAddress();
        String authority = address.toString().toLowerCase(Locale.ROOT);
        return usesTls(address)
                ? "https://" + authority.replaceFirst(":443$", "")
                : "http://" + authority.replaceFirst(":80$", "");
    }

    public TlsFiles getTlsFiles() {
        return new TlsFiles(keyDirectory);
    }

    /** Returns the TLS of a strategy or a command, on the JDK's engine. */
    public TlsClient createTlsClient() {
        return TlsClient.create(tls, getTlsFiles().getCaFile());
    }

    /** Returns a context on real sockets for a command that connects to {@code addresses}. The caller closes its poller. */
    public TransportContext createTransport(List<Address> addresses) {
        TlsClient client = createTlsClient();
        client.prepareFor(addresses.stream().map(Address::toSocketAddress).toList());
        return client.wrapContext(TransportContext.createTcp());
    }

    public List<Address> listReplicaAddresses(Function<ReplicaConfiguration, Address> port) {
        return groups.stream()
                .flatMap(group -> group.listMembers().stream())
                .map(port)
                .toList();
    }

    public Routes buildRoutes() {
        return new Routes(sessions);
    }

    public Layout deriveLayout() {
        if (groups.size() == 1) {
            return Layout.SHARED;
        }
        return buildRoutes().hasAccountInSeveralGroups() ? Layout.PER_VENUE : Layout.PER_ACCOUNT;
    }

    public GroupConfiguration getGroup(int groupId) {
        return getElement(groups, group -> group.id() == groupId, "group " + groupId);
    }

    public VenueConfiguration getVenue(int venueId) {
        return getElement(venues, venue -> venue.id() == venueId, "venue " + venueId);
    }

    public VenueConfiguration getVenue(String name) {
        return getElement(venues, venue -> venue.name().equals(name), "venue '" + name + "'");
    }

    public StrategyConfiguration getStrategy(int strategyId) {
        return getElement(strategies, strategy -> strategy.id() == strategyId, "strategy " + strategyId);
    }

    public AdminKeyConfiguration getAdminKey(String name) {
        return getElement(adminKeys, key -> key.name().equals(name), "admin key '" + name + "'");
    }

    public List<Integer> listSessionIds(String venueName) {
        return sessions.stream()
                .filter(session -> session.venue().equals(venueName))
                .map(SessionConfiguration::id)
                .toList();
    }

    public List<SessionConfiguration> getSessionsOfGroup(int groupId) {
        return sessions.stream().filter(session -> session.group() == groupId).toList();
    }

    /** Returns whether a child process kills the group's primary if it freezes. */
    public boolean hasWatchdog(int groupId) {
        return gateway.watchdogTimeoutMs() > 0
                || (gateway.killFrozenPrimary()
                        && durability == Durability.DISK
                        && (hasFixAddress(groupId)
                                || getSessionsOfGroup(groupId).stream()
                                        .anyMatch(SessionConfiguration::hasProtocolTable)));
    }

    private boolean hasFixAddress(int groupId) {
        return getGroup(groupId).listMembers().stream()
                .anyMatch(replica -> replica.fixAddress().isPresent());
    }

    public List<String> listOuchVenueNames() {
        return venues.stream()
                .filter(VenueConfiguration::isOuch)
                .map(VenueConfiguration::name)
                .toList();
    }

    /** Returns a copy with assignments such as {@code gateway.spin=off} or {@code durability=memory} applied. */
    public ClusterConfiguration withOverrides(List<String> assignments) {
        return Toml.applyOverrides(this, ClusterConfiguration.class, assignments);
    }

    /** Returns a copy with every address replaced, for example to route one gateway's connections through proxies. */
    public ClusterConfiguration mapAddresses(UnaryOperator<Address> mapper) {
        return withNodes(
                groups.stream().map(group -> group.mapAddresses(mapper)).toList(),
                venues.stream().map(venue -> venue.mapAddresses(mapper)).toList());
    }

    /** Returns a copy in which {@code group} replaces the one with its ID. */
    public ClusterConfiguration withGroup(GroupConfiguration group) {
        return withNodes(
                groups.stream()
                        .map(other -> other.id() == group.id() ? group : other)
                        .toList(),
                venues);
    }

    private ClusterConfiguration withNodes(List<GroupConfiguration> newGroups, List<VenueConfiguration> newVenues) {
        return new ClusterConfiguration(
                version,
                clusterId,
                keyDirectory,
                symbolsFile,
                limitsFile,
                durability,
                tls,
                tlsOptional,
                gateway,
                capacities,
                newGroups,
                newVenues,
                sessions,
                adminKeys,
                strategies);
    }

    private static <T> T getElement(List<T> elements, Predicate<T> filter, String description) {
        return elements.stream()
                .filter(filter)
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(description + " is not in the configuration"));
    }
}
