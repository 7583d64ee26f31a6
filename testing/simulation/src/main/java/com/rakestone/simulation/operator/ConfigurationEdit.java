package com.rakestone.simulation.operator;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.simulation.fault.Choices;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** One kind of change to cluster.toml. */
public enum ConfigurationEdit {
    ADD_STRATEGY,
    ADD_VENUE,
    CHANGE_VENUE_ADDRESS,
    RENUMBER_SESSION,
    ADD_POOL_MEMBER,
    /** A pool's member starts or stops draining. */
    TOGGLE_DRAINING,
    /** Two venues exchange their sessions' IDs. */
    EXCHANGE_VENUES,
    /** Two venues exchange their groups, with new session IDs. */
    MOVE_VENUES,
    /** In the per-account layout, the two accounts exchange their groups. */
    MOVE_ACCOUNTS;

    private static final int MAX_STRATEGY_COUNT = 5;

    /** A venue alternates between two ports. Every other simulated port is below this value. */
    private static final int BACKUP_PORT_BIT = 1 << 15;

    public ClusterConfiguration applyTo(ClusterConfiguration configuration, RandomGenerator random) {
        ConfigurationEditor editor = new ConfigurationEditor(configuration);
        switch (this) {
            case ADD_STRATEGY -> addStrategy(editor, random);
            case ADD_VENUE -> addVenue(editor, random);
            case CHANGE_VENUE_ADDRESS -> {
                return changeAddress(
                        configuration,
                        Choices.pickElement(random, editor.venues).address());
            }
            case RENUMBER_SESSION -> {
                SessionConfiguration old = editor.sessions.remove(random.nextInt(editor.sessions.size()));
                editor.sessions.add(copySession(editor, old, old.venue()));
            }
            case ADD_POOL_MEMBER -> {
                SessionConfiguration member = Choices.pickElement(random, editor.sessions);
                editor.sessions.add(copySession(editor, member, member.venue()));
            }
            case TOGGLE_DRAINING -> toggleDraining(editor, configuration.buildRoutes(), random);
            case EXCHANGE_VENUES -> exchangeVenues(editor, SessionConfiguration::id);
            case MOVE_VENUES -> exchangeVenues(editor, session -> editor.allocateSessionId());
            case MOVE_ACCOUNTS ->
                editor.sessions.replaceAll(old -> old.withAccounts(old.accounts().stream()
                        .map(account -> exchangeNames(account, "ACCOUNT1", "ACCOUNT2"))
                        .toList()));
        }
        return editor.buildConfiguration();
    }

    /** Returns whether the edit must be accepted while every group is on the same trading day, in the same state. */
    boolean isAllowedMidDay() {
        return this == ADD_STRATEGY
                || this == ADD_VENUE
                || this == CHANGE_VENUE_ADDRESS
                || this == ADD_POOL_MEMBER
                || this == TOGGLE_DRAINING;
    }

    /** A FIX or OUCH venue reads the logons of its sessions only when it starts. */
    boolean keepsSessionIds() {
        return this == ADD_STRATEGY || this == CHANGE_VENUE_ADDRESS || this == MOVE_ACCOUNTS || this == TOGGLE_DRAINING;
    }

    private static ClusterConfiguration changeAddress(ClusterConfiguration configuration, Address old) {
        return configuration.mapAddresses(
                address -> address.equals(old) ? Address.ofLoopback(old.port() ^ BACKUP_PORT_BIT) : address);
    }

    private static SessionConfiguration copySession(
            ConfigurationEditor editor, SessionConfiguration old, String venue) {
        return new SessionConfiguration(editor.allocateSessionId(), venue, old.group(), old.accounts());
    }

    /** Each pool keeps an active member. */
    private static void toggleDraining(ConfigurationEditor editor, Routes routes, RandomGenerator random) {
        int index = random.nextInt(editor.sessions.size());
        SessionConfiguration member = editor.sessions.get(index);
        if (editor.sessions.stream()
                .anyMatch(other -> other.id() != member.id()
                        && routes.getPoolId(other) == routes.getPoolId(member)
                        && !other.isStandby()
                        && !other.draining())) {
            editor.sessions.set(index, member.withDraining(!member.draining()));
        }
    }

    private static void addStrategy(ConfigurationEditor editor, RandomGenerator random) {
        if (editor.strategies.size() < MAX_STRATEGY_COUNT) {
            editor.strategies.add(new StrategyConfiguration(
                    editor.strategies.size() + 1,
                    Choices.pickElement(random, editor.strategies).accounts()));
        }
    }

    /** The new venue's sessions have the groups and accounts of another venue's. */
    private static void addVenue(ConfigurationEditor editor, RandomGenerator random) {
        int venueCount = editor.venues.size();
        if (venueCount == ClusterBuilder.DEFAULT_VENUES.size()) {
            return;
        }
        String name = ClusterBuilder.DEFAULT_VENUES.get(venueCount);
        String templateName = Choices.pickElement(random, editor.venues).name();
        VenueConfiguration last = editor.venues.get(venueCount - 1);
        editor.venues.add(new VenueConfiguration(
                venueCount + 1,
                name,
                ConfigurationEditor.deriveNextAddress(last.address()),
                ConfigurationEditor.deriveNextAddress(last.getCancelAddress()),
                last.bindHost(),
                last.getDataDirectory().resolveSibling(name),
                1,
                last.simulator()));
        editor.sessions.addAll(editor.sessions.stream()
                .filter(session -> session.venue().equals(templateName))
                .map(session -> copySession(editor, session, name))
                .toList());
    }

    private static void exchangeVenues(ConfigurationEditor editor, ToIntFunction<SessionConfiguration> idSelector) {
        editor.sessions.replaceAll(old -> new SessionConfiguration(
                idSelector.applyAsInt(old), exchangeNames(old.venue(), "ALPHA", "BRAVO"), old.group(), old.accounts()));
    }

    private static String exchangeNames(String name, String first, String second) {
        return Map.of(first, second, second, first).getOrDefault(name, name);
    }
}
