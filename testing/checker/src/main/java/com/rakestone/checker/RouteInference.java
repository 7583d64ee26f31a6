package com.rakestone.checker;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the group through which a strategy reaches each venue. An ID's scope is its group, and a trace row names only a
 * venue, so the routes decide whether a repeated ID is a retry or another request.
 */
final class RouteInference {
    /** The value for an ID that the trace uses at several venues. No venue has an empty name. */
    private static final String AMBIGUOUS = "";

    private RouteInference() {}

    /** Returns a group for every venue of {@code records}: the declared one, or else one inferred from the events. */
    static Map<String, Integer> resolveGroups(StrategyRecords records, Map<String, Integer> declaredGroups) {
        Map<String, Integer> groupByVenue = new HashMap<>(declaredGroups);
        Set<String> venues = records.getVenues();
        int[] groupIds = records.getGroupIds();
        if (groupIds.length > 1 && !groupByVenue.keySet().containsAll(venues)) {
            inferFromOutcomes(records, groupByVenue);
        }
        // Without an unambiguous outcome, venues in name order take the unassigned groups in ID order.
        for (String venue : venues) {
            groupByVenue.computeIfAbsent(
                    venue,
                    key -> Arrays.stream(groupIds)
                            .filter(groupId -> !groupByVenue.containsValue(groupId))
                            .findFirst()
                            .orElse(groupIds.length == 0 ? 0 : groupIds[0]));
        }
        return groupByVenue;
    }

    private static void inferFromOutcomes(StrategyRecords records, Map<String, Integer> groupByVenue) {
        Long2ObjectOpenHashMap<String> venueById = new Long2ObjectOpenHashMap<>(records.getRequestCount());
        records.forEachTraceRow(row ->
                venueById.merge(row.clientOrderId, row.venue, (first, next) -> first.equals(next) ? first : AMBIGUOUS));
        records.forEachEventRow(row -> {
            String venue =
                    row.event.isOutcome() ? venueById.getOrDefault(row.event.clientOrderId, AMBIGUOUS) : AMBIGUOUS;
            if (!venue.equals(AMBIGUOUS)) {
                groupByVenue.putIfAbsent(venue, row.groupId);
            }
        });
    }
}
