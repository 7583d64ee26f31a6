package com.rakestone.client;

import static com.rakestone.protocol.Arguments.requireRange;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Credential;
import com.rakestone.transport.WritePacer;
import com.rakestone.transport.tls.TlsClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The settings of one {@link GatewayClient}. {@link Builder} documents each one and supplies the defaults.
 *
 * @param resumePoints by group ID; a group without one starts from a {@link StateImage}
 */
public record ClientOptions(
        Credential credential,
        List<GroupRoute> routes,
        Map<Integer, ResumePoint> resumePoints,
        boolean isObserver,
        boolean isManual,
        Optional<Duration> cancelOnDisconnectGracePeriod,
        int maxPendingRequests,
        int bufferCapacity,
        Optional<OrderCache> cache,
        TlsClient tls,
        boolean observesOrders,
        boolean isYielding,
        long selectedOrderId,
        boolean namesExecutions,
        boolean checksPreviousDay,
        Duration eventWriteInterval) {
    private static final int PENDING_REQUESTS_LIMIT = 1 << 22;
    private static final int MIN_BUFFER_CAPACITY = 512;

    public ClientOptions {
        routes = List.copyOf(routes);
        resumePoints = Map.copyOf(resumePoints);
        if (WireProtocol.ofRole(credential.getPrincipal().role()) != WireProtocol.STRATEGY) {
            throw new IllegalArgumentException(
                    "credential is the key of " + credential.getPrincipal() + "; expected a STRATEGY key");
        }
        if (isManual && cancelOnDisconnectGracePeriod.isPresent()) {
            throw new IllegalArgumentException("cancelOnDisconnect cannot be set when isManual is true");
        }
        if (cache.isPresent() && (isObserver || !resumePoints.isEmpty())) {
            throw new IllegalArgumentException(
                    "cache cannot be set with isObserver or resumePoints, because the events of other instances lack the terms of their orders");
        }
        if (selectedOrderId != 0 && (!isObserver || resumePoints.size() < routes.size())) {
            throw new IllegalArgumentException("selectedOrderId needs isObserver, and a resume point for each group");
        }
        requireValidRoutes(routes, resumePoints.keySet());
        requireRange("maxPendingRequests", maxPendingRequests, 1, PENDING_REQUESTS_LIMIT);
        requireRange("bufferCapacity", bufferCapacity, MIN_BUFFER_CAPACITY, Frame.MAX_BODY_LENGTH);
        requireRange("eventWriteInterval in nanoseconds", eventWriteInterval.toNanos(), 0, WritePacer.MAX_INTERVAL_NS);
        cancelOnDisconnectGracePeriod.ifPresent(
                period -> requireRange("gracePeriod in milliseconds", period.toMillis(), 0, Integer.MAX_VALUE));
    }

    /** Creates options that select no order, and whose executions have their names only with a cache or their orders. */
    public ClientOptions(
            Credential credential,
            List<GroupRoute> routes,
            Map<Integer, ResumePoint> resumePoints,
            boolean isObserver,
            boolean isManual,
            Optional<Duration> cancelOnDisconnectGracePeriod,
            int maxPendingRequests,
            int bufferCapacity,
            Optional<OrderCache> cache,
            TlsClient tls,
            boolean observesOrders,
            boolean isYielding) {
        this(
                credential,
                routes,
                resumePoints,
                isObserver,
                isManual,
                cancelOnDisconnectGracePeriod,
                maxPendingRequests,
                bufferCapacity,
                cache,
                tls,
                observesOrders,
                isYielding,
                0,
                false,
                true,
                Duration.ZERO);
    }

    /** Creates options whose key alone decides whether an observer's events have their orders. */
    public ClientOptions(
            Credential credential,
            List<GroupRoute> routes,
            Map<Integer, ResumePoint> resumePoints,
            boolean isObserver,
            boolean isManual,
            Optional<Duration> cancelOnDisconnectGracePeriod,
            int maxPendingRequests,
            int bufferCapacity,
            Optional<OrderCache> cache,
            TlsClient tls) {
        this(
                credential,
                routes,
                resumePoints,
                isObserver,
                isManual,
                cancelOnDisconnectGracePeriod,
                maxPendingRequests,
                bufferCapacity,
                cache,
                tls,
                false,
                false);
    }

    /** Creates options without a cache or a CA file. */
    public ClientOptions(
            Credential credential,
            List<GroupRoute> routes,
            Map<Integer, ResumePoint> resumePoints,
            boolean isObserver,
            boolean isManual,
            Optional<Duration> cancelOnDisconnectGracePeriod,
            int maxPendingRequests,
            int bufferCapacity) {
        this(
                credential,
                routes,
                resumePoints,
                isObserver,
                isManual,
                cancelOnDisconnectGracePeriod,
                maxPendingRequests,
                bufferCapacity,
                Optional.empty(),
                TlsClient.LOOPBACK_ONLY);
    }

    public static Builder builder(Credential credential, List<GroupRoute> routes) {
        return new Builder(credential, routes);
    }

    boolean hasObservedOrders() {
        return credential.getPrincipal().role() == Role.OBSERVER || (isObserver && observesOrders);
    }

    private static void requireValidRoutes(List<GroupRoute> routes, Set<Integer> resumedGroupIds) {
        Set<Integer> groupIds = new TreeSet<>();
        Set<String> venues = new HashSet<>();
        for (GroupRoute route : routes) {
            if (!groupIds.add(route.groupId())) {
                throw new IllegalArgumentException("routes lists group " + route.groupId() + " twice");
            }
            for (String venue : route.venueIds().keySet()) {
                if (!venues.add(venue)) {
                    throw new IllegalArgumentException("routes lists venue '" + venue + "' in two groups");
                }
            }
        }
        if (groupIds.isEmpty()) {
            throw new IllegalArgumentException("routes is empty");
        }
        if (!groupIds.containsAll(resumedGroupIds)) {
            throw new IllegalArgumentException(
                    "resumePoints has groups " + new TreeSet<>(resumedGroupIds) + ", but routes has " + groupIds);
        }
    }

    /** Builds {@link ClientOptions}. By default the client trades, and starts from a state image of each group. */
    public static final class Builder {
        private final Credential credential;
        private final List<GroupRoute> routes;
        private final Map<Integer, ResumePoint> resumePoints = new HashMap<>();
        private boolean isObserver;
        private boolean observesOrders;
        private boolean namesExecutions;
        private boolean checksPreviousDay = true;
        private Duration eventWriteInterval = Duration.ZERO;
        private boolean isManual;
        private boolean isYielding;
        private long selectedOrderId;
        private Optional<Duration> gracePeriod = Optional.empty();
        private int maxPendingRequests = 131_072;
        private int bufferCapacity = 64 * 1024;
        private Optional<OrderCache> cache = Optional.empty();
        private TlsClient tls = TlsClient.LOOPBACK_ONLY;

        private Builder(Credential credential, List<GroupRoute> routes) {
            this.credential = credential;
            this.routes = routes;
        }

        /** Delivers a group's events after {@code resumePoint}, instead of a state image. */
        public Builder resumeFrom(int groupId, ResumePoint resumePoint) {
            resumePoints.put(groupId, resumePoint);
            return this;
        }

        /** Delivers every event of the current trading day in every group, instead of state images. */
        public Builder replayFromStartOfDay() {
            routes.forEach(route -> resumeFrom(route.groupId(), ResumePoint.START_OF_DAY));
            return this;
        }

        /** An observer receives the strategy's events, cannot send requests and supersedes no instance. */
        public Builder observer(boolean isObserver) {
            this.isObserver = isObserver;
            return this;
        }

        /**
         * Makes the client an observer that gets only the day's stored events of one order, and of its acked cancels and
         * replaces. It is ready after the last one. A gateway before release 0.5.0 ends it with UNSUPPORTED_VERSION.
         */
        public Builder selectOrder(long clientOrderId) {
            requireRange("clientOrderId", clientOrderId, 1, Long.MAX_VALUE);
            selectedOrderId = clientOrderId;
            return observer(true).replayFromStartOfDay();
        }

        /** Gives an observer's events their order and time with a trading key too. It needs version 3. */
        public Builder observeOrders() {
            observesOrders = true;
            return this;
        }

        /** Gives each execution its account, symbol and side, without keeping any order in memory. */
        public Builder nameExecutions() {
            namesExecutions = true;
            return this;
        }

        /** Lets the gateway collect events for up to 10 ms between two writes, which saves both ends system calls. */
        public Builder eventWriteInterval(Duration interval) {
            eventWriteInterval = interval;
            return this;
        }

        /**
         * Marks an operator's tool that sends requests in the strategy's name. It supersedes the running instance, but
         * does not count as the strategy for cancel-on-disconnect: that instance's grace period runs out regardless.
         */
        public Builder manual(boolean isManual) {
            this.isManual = isManual;
            return this;
        }

        /** From version 4, such a client ends with SESSION_SUPERSEDED instead of superseding one that is not manual. */
        public Builder yielding(boolean isYielding) {
            this.isYielding = isYielding;
            return this;
        }

        /**
         * Makes the gateway cancel the strategy's orders once it has been disconnected for {@code gracePeriod}. Off by
         * default because a slow restart would cost every resting order its priority; turn it on for orders that must
         * not stay open without their strategy, such as quotes. journal/bulk-commands.md has its cost.
         */
        public Builder cancelOnDisconnect(Duration gracePeriod) {
            this.gracePeriod = Optional.of(gracePeriod);
            return this;
        }

        /**
         * By default, a client without a dated resume point gets ID_CONFLICT for an order that the previous trading day
         * has acked under the same ID, unless it has allocated that ID. Turn that off only in a program that never retries
         * an earlier instance's orders.
         */
        public Builder checkPreviousDay(boolean checksPreviousDay) {
            this.checksPreviousDay = checksPreviousDay;
            return this;
        }

        /** Sets each group's window of requests, counted from the oldest unanswered one. The default is 131,072. */
        public Builder maxPendingRequests(int maxPendingRequests) {
            this.maxPendingRequests = maxPendingRequests;
            return this;
        }

        /** Sets the size in bytes of each connection's send buffer and receive buffer. The default is 64 KiB. */
        public Builder bufferCapacity(int bufferCapacity) {
            this.bufferCapacity = bufferCapacity;
            return this;
        }

        /**
         * Makes the client maintain {@code cache}, set each event's order and wall-clock time, and deliver risk notices.
         * Off by default because it allocates for each request and event; turn it on unless the strategy tracks its
         * orders itself. journal/order-cache.md has its cost.
         */
        public Builder cache(OrderCache cache) {
            this.cache = Optional.of(cache);
            return this;
        }

        /**
         * Sets which addresses use TLS, and whom to trust: {@link TlsClient#create} with the cluster's {@code tls} setting and
         * its ca.crt. Without it, the client connects only to loopback addresses, in plaintext.
         */
        public Builder tls(TlsClient tls) {
            this.tls = tls;
            return this;
        }

        public ClientOptions build() {
            return new ClientOptions(
                    credential,
                    routes,
                    resumePoints,
                    isObserver,
                    isManual,
                    gracePeriod,
                    maxPendingRequests,
                    bufferCapacity,
                    cache,
                    tls,
                    observesOrders,
                    isYielding,
                    selectedOrderId,
                    namesExecutions,
                    checksPreviousDay,
                    eventWriteInterval);
        }
    }
}
