package com.rakestone.bench.cluster;

import com.rakestone.bench.support.Ranges;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The venue sessions of a run.
 *
 * @param totalCount the sessions of all venues and groups, without standbys; 0 selects the protocol's default
 * @param throttle each session's requests per second; 0 for no limit
 */
public record SessionOptions(int totalCount, int throttle) {
    private static final int MAX_THROTTLE = 100_000_000;

    public SessionOptions {
        Ranges.requireInRange("--sessions", totalCount, 0, ClusterConfiguration.MAX_ID);
        Ranges.requireInRange("--session-throttle", throttle, 0, MAX_THROTTLE);
    }

    /** Returns the assignment for both a venue's switches, which enforce the throttle, and its {@code fix} or {@code ouch} table. */
    public List<String> listThrottleOverrides() {
        return throttle == 0 ? List.of() : List.of("max_requests_per_second=" + throttle);
    }

    /** Gives each route one session, and each further session to the route with the most requests per session. */
    <T> Map<T, Integer> divideSessions(List<T> routes, ToLongFunction<T> requestCounter) {
        if (totalCount < routes.size()) {
            throw new InvalidInputException("--sessions " + totalCount + " is less than the " + routes.size()
                    + " that the venues and groups need");
        }
        Map<T, Integer> counts = new HashMap<>();
        Map<T, Double> requestCounts = new HashMap<>();
        for (T route : routes) {
            counts.put(route, 1);
            requestCounts.put(route, (double) requestCounter.applyAsLong(route));
        }
        Comparator<T> byLoad = Comparator.comparingDouble(
                route -> requestCounts.getOrDefault(route, 0.0) / counts.getOrDefault(route, 1));
        for (int count = routes.size(); count < totalCount; count++) {
            counts.merge(Collections.max(routes, byLoad), 1, Integer::sum);
        }
        return counts;
    }
}
