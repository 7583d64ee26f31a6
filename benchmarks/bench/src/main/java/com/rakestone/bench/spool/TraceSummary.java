package com.rakestone.bench.spool;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What one pass over a trace found.
 *
 * @param names the dictionary of the request files
 * @param durationUs the time of the last request
 */
public record TraceSummary(
        List<Strategy> strategies, List<Venue> venues, List<String> names, long durationUs, TracePeaks peaks) {
    /** A strategy that sends at least one request. */
    public record Strategy(int id, long requestCount, List<String> accounts) {}

    /** A venue that gets at least one request. */
    public record Venue(String name, long requestCount, Map<String, Long> orderCountsByAccount) {}

    public List<String> getVenueNames() {
        return venues.stream().map(Venue::name).toList();
    }

    /** Returns a venue without requests if the trace does not name {@code name}. */
    public Venue getVenue(String name) {
        return venues.stream()
                .filter(venue -> venue.name().equals(name))
                .findAny()
                .orElse(new Venue(name, 0, Map.of()));
    }

    public long countRequests() {
        return strategies.stream().mapToLong(Strategy::requestCount).sum();
    }

    public int getLastStrategyId() {
        return strategies.get(strategies.size() - 1).id();
    }

    public long toDurationNs() {
        return TimeUnit.MICROSECONDS.toNanos(durationUs);
    }

    /** Returns the number of seconds in which a request may be due. */
    public int countSeconds() {
        return (int) TimeUnit.MICROSECONDS.toSeconds(durationUs) + 1;
    }
}
