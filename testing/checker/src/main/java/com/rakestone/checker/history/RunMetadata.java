package com.rakestone.checker.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.OpeningPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The facts about a run that are in none of its rows.
 *
 * @param startTimeNs the time of {@code time_us} 0
 * @param endTimeNs the end of the run; the checker uses the latest intended or receive time if that is later
 * @param commonClock whether every strategy and venue recorded its times on one clock
 * @param partialDay whether strategies had events of the trading day before the recording started
 * @param groupByVenue the routes of the per-venue layout; a missing route is inferred from the events
 * @param ouchVenues the venues whose cancels have no ID, and whose late requests have no answer
 * @param raisedReferencePrices the symbols that had a second reference price for part of the run, with that price
 * @param limitChanges in the order in which they were applied
 * @param scopeLimitChanges in the order in which they were applied
 * @param gatewayExposure what the gateways reported after the last event, or null; entries for one account are summed
 */
public record RunMetadata(
        long startTimeNs,
        long endTimeNs,
        boolean commonClock,
        boolean partialDay,
        Map<String, Integer> groupByVenue,
        List<String> ouchVenues,
        Map<String, Long> raisedReferencePrices,
        List<Exemption> exemptions,
        List<LimitChange> limitChanges,
        List<ScopeLimitChange> scopeLimitChanges,
        List<OpeningPosition> openingPositions,
        @JsonSetter(nulls = Nulls.SET) @Nullable List<ExposureAmounts> gatewayExposure) {

    public static Builder builder(long startTimeNs) {
        return new Builder(startTimeNs);
    }

    public RunMetadata withoutCommonClock() {
        return withFlags(false, partialDay);
    }

    public RunMetadata withPartialDay() {
        return withFlags(commonClock, true);
    }

    private RunMetadata withFlags(boolean hasCommonClock, boolean isPartialDay) {
        return new RunMetadata(
                startTimeNs,
                endTimeNs,
                hasCommonClock,
                isPartialDay,
                groupByVenue,
                ouchVenues,
                raisedReferencePrices,
                exemptions,
                limitChanges,
                scopeLimitChanges,
                openingPositions,
                gatewayExposure);
    }

    public long toIntendedTimeNs(TraceRow row) {
        return startTimeNs + TimeUnit.MICROSECONDS.toNanos(row.timeUs);
    }

    /** Starts with a common clock and nothing else. */
    public static final class Builder {
        private final long startTimeNs;
        private long endTimeNs;
        private boolean partialDay;
        private Map<String, Integer> groupByVenue = Map.of();
        private List<String> ouchVenues = List.of();
        private Map<String, Long> raisedReferencePrices = Map.of();
        private List<Exemption> exemptions = List.of();
        private List<LimitChange> limitChanges = List.of();
        private List<ScopeLimitChange> scopeLimitChanges = List.of();
        private List<OpeningPosition> openingPositions = List.of();
        private @Nullable List<ExposureAmounts> gatewayExposure;

        private Builder(long startTimeNs) {
            this.startTimeNs = startTimeNs;
            endTimeNs = startTimeNs;
        }

        public Builder endTimeNs(long value) {
            endTimeNs = value;
            return this;
        }

        public Builder partialDay(boolean value) {
            partialDay = value;
            return this;
        }

        public Builder groupByVenue(Map<String, Integer> value) {
            groupByVenue = new TreeMap<>(value);
            return this;
        }

        public Builder ouchVenues(List<String> value) {
            ouchVenues = List.copyOf(value);
            return this;
        }

        public Builder raisedReferencePrices(Map<String, Long> value) {
            raisedReferencePrices = new TreeMap<>(value);
            return this;
        }

        public Builder exemptions(List<Exemption> value) {
            exemptions = List.copyOf(value);
            return this;
        }

        public Builder limitChanges(List<LimitChange> value) {
            limitChanges = List.copyOf(value);
            return this;
        }

        public Builder scopeLimitChanges(List<ScopeLimitChange> value) {
            scopeLimitChanges = List.copyOf(value);
            return this;
        }

        public Builder openingPositions(List<OpeningPosition> value) {
            openingPositions = List.copyOf(value);
            return this;
        }

        public Builder gatewayExposure(List<ExposureAmounts> value) {
            gatewayExposure = List.copyOf(value);
            return this;
        }

        public RunMetadata build() {
            return new RunMetadata(
                    startTimeNs,
                    endTimeNs,
                    true,
                    partialDay,
                    groupByVenue,
                    ouchVenues,
                    raisedReferencePrices,
                    exemptions,
                    limitChanges,
                    scopeLimitChanges,
                    openingPositions,
                    gatewayExposure);
        }
    }
}
