package com.rakestone.bench.report;

import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.config.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Collects the latencies of a stored history, whose parts may come from several hosts. */
public final class HistoryLatencies {
    /** The keys are those of report.json. {@code newOrderSeries} omits cancels, replaces and retries. */
    private record Summary(
            Latencies.Summary latencyUs, List<TimeSeries.Point> series, List<TimeSeries.Point> newOrderSeries) {}

    private final RunMetadata metadata;
    private final Latencies latencies = new Latencies();
    private final TimeSeries series;
    private final TimeSeries newOrderSeries;

    /** The series cover the requests that are due between the start and end times of {@code metadata}. */
    public HistoryLatencies(RunMetadata metadata) {
        long durationNs = metadata.endTimeNs() - metadata.startTimeNs();
        if (durationNs <= 0 || durationNs > TimeUnit.DAYS.toNanos(1)) {
            throw new InvalidInputException("--latencies needs an end_time_ns in history.json that is within a day"
                    + " after start_time_ns " + metadata.startTimeNs() + ", but it is " + metadata.endTimeNs());
        }
        this.metadata = metadata;
        int secondCount = (int) TimeUnit.NANOSECONDS.toSeconds(durationNs) + 1;
        series = new TimeSeries(secondCount);
        newOrderSeries = new TimeSeries(secondCount);
    }

    public TimingListener createListener() {
        return new StrategyTimings();
    }

    public void writeFile(Path file) {
        RunReport.writeJson(file, new Summary(latencies.summarize(), series.toPoints(), newOrderSeries.toPoints()));
    }

    private final class StrategyTimings implements TimingListener {
        private final Latencies total = new Latencies();
        private final TimeSeries.Recorder recorder = series.new Recorder();
        private final TimeSeries.Recorder newOrderRecorder = newOrderSeries.new Recorder();

        @Override
        public void onRequest(RequestTiming timing) {
            total.recordRequest(timing);
            if (timing.intendedTimeNs <= metadata.endTimeNs()) {
                long dueTimeNs = timing.intendedTimeNs - metadata.startTimeNs();
                recorder.recordWait(dueTimeNs, timing.getWaitNs());
                if (timing.isNewOrder && !timing.isRetry) {
                    newOrderRecorder.recordWait(dueTimeNs, timing.getWaitNs());
                }
            }
        }

        @Override
        public void onFill(long venueTimeNs, long receiveTimeNs) {
            total.fillToStrategy().recordNs(receiveTimeNs - venueTimeNs);
        }

        @Override
        public void onComplete() {
            recorder.flushAll();
            newOrderRecorder.flushAll();
            latencies.addAll(total);
        }
    }
}
