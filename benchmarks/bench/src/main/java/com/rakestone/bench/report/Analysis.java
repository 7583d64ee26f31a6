package com.rakestone.bench.report;

import com.rakestone.bench.activity.Activity;
import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.activity.ActivityTimeline;
import com.rakestone.bench.spool.SendSample;
import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.stage.CriticalPaths;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.bench.workload.Workload;
import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.history.History;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.checker.result.TimingListener;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Checks the history of a run, and collects its latencies from the checker's join of requests, events and ledgers. */
public final class Analysis {
    final TraceSummary trace;
    final long startTimeNs;
    final Latencies latencies = new Latencies();
    final Latencies latenciesWithoutFlood = new Latencies();
    final Map<Integer, Latencies> latenciesByGroupId = new TreeMap<>();
    final Map<Activity, LatencyHistogram> toVenueByActivity = new EnumMap<>(Activity.class);
    final List<ActivityPeriod> periods;
    final WaitTimeline timeline;
    final CriticalPaths criticalPaths;
    final TimeSeries series;
    final boolean hasFlood;
    final boolean hasLedgers;
    private final ActivityTimeline activities;
    private final Spool spool;
    private final CheckResult result;
    private final long closingTimeNs;
    private long offeredCount;
    private long answeredCount;
    private long lastAnswerTimeNs;

    public Analysis(
            History history,
            TraceSummary trace,
            Workload workload,
            List<ActivityPeriod> periods,
            Spool spool,
            CriticalPaths criticalPaths) {
        this.spool = spool;
        this.criticalPaths = criticalPaths;
        this.trace = trace;
        hasFlood = workload.hasFlood();
        closingTimeNs = TimeUnit.MICROSECONDS.toNanos(workload.closingTimeUs());
        this.periods = periods;
        activities = new ActivityTimeline(periods);
        hasLedgers = !history.ledgers().isEmpty();
        startTimeNs = history.metadata().startTimeNs();
        lastAnswerTimeNs = startTimeNs;
        timeline = new WaitTimeline(trace.toDurationNs());
        series = new TimeSeries(trace.countSeconds());
        result = new HistoryChecker(Executors.newWorkStealingPool(), StrategyTimings::new).checkHistory(history);
    }

    public CheckResult getResult() {
        return result;
    }

    /** Like {@link #computeAchievedRate}, it leaves out the closing cancels, which are sent at a declining rate. */
    synchronized long computeOfferedRate() {
        return computeRate(offeredCount, 0);
    }

    synchronized long computeAchievedRate() {
        return computeRate(answeredCount, lastAnswerTimeNs - startTimeNs);
    }

    private long computeRate(long count, long minDurationNs) {
        long durationNs = Math.max(minDurationNs, Math.min(trace.toDurationNs(), closingTimeNs));
        return durationNs == 0 ? 0 : Math.round(count * 1e9 / durationNs);
    }

    private synchronized void mergeTimings(StrategyTimings timings) {
        lastAnswerTimeNs = Math.max(lastAnswerTimeNs, timings.lastOutcomeTimeNs);
        timings.groups.forEach((groupId, group) -> {
            latenciesByGroupId.computeIfAbsent(groupId, id -> new Latencies()).addAll(group);
            timings.total.addAll(group);
        });
        latencies.addAll(timings.total);
        offeredCount += timings.offeredCount;
        answeredCount += timings.answeredCount;
        timings.toVenue.forEach((activity, histogram) -> toVenueByActivity
                .computeIfAbsent(activity, key -> new LatencyHistogram())
                .addAll(histogram));
        if (hasFlood && timings.strategyId != trace.getLastStrategyId()) {
            latenciesWithoutFlood.addAll(timings.total);
        }
    }

    private final class StrategyTimings implements TimingListener {
        private final int strategyId;
        private final Latencies total = new Latencies();
        private final Long2ObjectHashMap<SendSample> samplesById = new Long2ObjectHashMap<>();
        private final Int2ObjectHashMap<Latencies> groups = new Int2ObjectHashMap<>();
        private final Map<Activity, LatencyHistogram> toVenue = new EnumMap<>(Activity.class);
        private final TimeSeries.Recorder recorder = series.new Recorder();
        private long offeredCount;
        private long answeredCount;
        private long lastOutcomeTimeNs = RequestTiming.NO_TIME;

        StrategyTimings(int strategyId) {
            this.strategyId = strategyId;
            spool.readSendSamples(strategyId, sample -> {
                if (criticalPaths.isTraced(sample)) {
                    samplesById.put(sample.clientOrderId(), sample);
                }
            });
        }

        @Override
        public void onRequest(RequestTiming timing) {
            SendSample sample = samplesById.get(timing.clientOrderId);
            if (sample != null && !timing.isRetry) {
                criticalPaths.addRequest(sample, timing);
            }
            groups.computeIfAbsent(timing.groupId, (int groupId) -> new Latencies())
                    .recordRequest(timing);
            if (timing.arrivalTimeNs != RequestTiming.NO_TIME) {
                toVenue.computeIfAbsent(activities.getActivity(timing.intendedTimeNs), key -> new LatencyHistogram())
                        .recordNs(timing.arrivalTimeNs - timing.intendedTimeNs);
            }
            timeline.recordWait(timing.intendedTimeNs - startTimeNs, timing.getWaitNs());
            recorder.recordWait(timing.intendedTimeNs - startTimeNs, timing.getWaitNs());
            if (timing.intendedTimeNs - startTimeNs < closingTimeNs) {
                offeredCount++;
                answeredCount += timing.outcomeTimeNs == RequestTiming.NO_TIME ? 0 : 1;
                lastOutcomeTimeNs = Math.max(lastOutcomeTimeNs, timing.outcomeTimeNs);
            }
        }

        @Override
        public void onFill(long venueTimeNs, long receiveTimeNs) {
            total.fillToStrategy().recordNs(receiveTimeNs - venueTimeNs);
        }

        @Override
        public void onComplete() {
            recorder.flushAll();
            mergeTimings(this);
        }
    }
}
