package com.rakestone.engine.api;

import java.util.List;

/**
 * What one group serves.
 *
 * @param poolMembers one for each session; empty in a command of release 0.4.0, which changes no pool
 */
public record Topology(
        int rulesVersion,
        Capacities capacities,
        List<Session> sessions,
        List<Route> routes,
        List<Strategy> strategies,
        Sharing sharing,
        List<PoolMember> poolMembers) {
    /** The version of the order and risk rules that this build implements. */
    public static final int RULES_VERSION = 1;

    /** Creates a topology without pools. */
    public Topology(
            int rulesVersion,
            Capacities capacities,
            List<Session> sessions,
            List<Route> routes,
            List<Strategy> strategies,
            Sharing sharing) {
        this(
                rulesVersion,
                capacities,
                sessions,
                routes,
                strategies,
                sharing,
                sessions.stream()
                        .map(session -> new PoolMember(session.sessionId()))
                        .toList());
    }

    /**
     * A session ID belongs to one venue for the life of the group.
     *
     * @param address the venue's host:port; empty in a topology of version 1
     * @param keyGeneration of the venue's trade key; 0 without an address
     */
    public record Session(int sessionId, int venueId, String venue, String address, int keyGeneration) {
        public Session(int sessionId, int venueId, String venue) {
            this(sessionId, venueId, venue, "", 0);
        }

        public Session withoutAddress() {
            return new Session(sessionId, venueId, venue);
        }
    }

    /**
     * A session's part in its pool.
     *
     * @param poolId the member that the routes name
     * @param isStandby the member takes orders only while no active member can
     * @param isDraining the member takes no new order
     */
    public record PoolMember(int sessionId, int poolId, boolean isStandby, boolean isDraining) {
        /** Creates the only member of a pool. */
        public PoolMember(int sessionId) {
            this(sessionId, sessionId, false, false);
        }
    }

    /** The strategy may trade the account. */
    public record Permission(int strategyId, String account) {}

    /** The account reaches the session's venue through this session, or any other of its pool. */
    public record Route(String account, int sessionId) {}

    /**
     * One strategy.
     *
     * @param sendDeadlineMs applies to replaces and to orders without a send deadline; 0 selects the default of the
     *     active version
     */
    public record Strategy(int strategyId, List<String> accounts, int sendDeadlineMs) {
        /** The highest {@code sendDeadlineMs} that version 2 accepts. There it is a deadline of over four hours. */
        public static final int NO_SEND_DEADLINE = Capacities.MAX_VALUE;

        public Strategy(int strategyId, List<String> accounts) {
            this(strategyId, accounts, 0);
        }
    }

    /**
     * The accounts whose limits this group shares with others.
     *
     * @param groupId this group's ID
     * @param maxWaitMs the longest that an order waits for a transfer of allocation
     */
    public record Sharing(int groupId, int maxWaitMs, List<SharedAccount> accounts) {
        /** This wait and a failover of the order's own group must fit one second. See journal/allocations.md. */
        public static final int DEFAULT_MAX_WAIT_MS = 200;

        public static final Sharing SINGLE_GROUP = new Sharing(1, DEFAULT_MAX_WAIT_MS, List.of());
    }

    /** {@code groupIds} starts with the account's home group. */
    public record SharedAccount(String account, List<Integer> groupIds) {}

    public List<Permission> listPermissions() {
        return strategies.stream()
                .flatMap(strategy ->
                        strategy.accounts().stream().map(account -> new Permission(strategy.strategyId(), account)))
                .toList();
    }
}
