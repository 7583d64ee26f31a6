package com.rakestone.gateway.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The metrics of one scrape. Every name gets the prefix {@code rakestone_}, and every series the common labels. */
public final class MetricSet {
    static final double MICROSECONDS_PER_SECOND = 1e6;

    private static final String PREFIX = "rakestone_";

    private final Labels commonLabels;
    private final List<Supplier<MetricSnapshot>> builders = new ArrayList<>();

    /** The series of one metric. {@code labels} alternates names and values. */
    public interface Family {
        void addValue(Number value, String... labels);

        default void addFlag(boolean isSet, String... labels) {
            addValue(isSet ? 1 : 0, labels);
        }

        /** Adds a series for every constant of the enum, with the value 1 for {@code current}. */
        default void addStates(String labelName, Enum<?> current, String... otherLabels) {
            for (Enum<?> state : current.getDeclaringClass().getEnumConstants()) {
                addFlag(
                        state.equals(current),
                        Stream.concat(Stream.of(labelName, state.name()), Stream.of(otherLabels))
                                .toArray(String[]::new));
            }
        }
    }

    public MetricSet(Labels commonLabels) {
        this.commonLabels = commonLabels;
    }

    public Family addGauge(String name, String help) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        builders.add(gauge::build);
        return (value, labels) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(commonLabels.merge(Labels.of(labels)))
                .value(value.doubleValue())
                .build());
    }

    /** The exposition format appends {@code _total} to {@code name}. */
    Family addCounter(String name, String help) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        builders.add(counter::build);
        return (value, labels) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(commonLabels.merge(Labels.of(labels)))
                .value(value.doubleValue())
                .build());
    }

    void addHistogram(String name, String help, LatencyHistogram histogram) {
        builders.add(HistogramSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(createSeries(histogram, commonLabels))::build);
    }

    void addHistograms(String name, String help, String labelName, Map<String, LatencyHistogram> histogramsByLabel) {
        HistogramSnapshot.Builder family =
                HistogramSnapshot.builder().name(PREFIX + name).help(help);
        histogramsByLabel.forEach(
                (label, histogram) -> family.dataPoint(createSeries(histogram, commonLabels.add(labelName, label))));
        builders.add(family::build);
    }

    private static HistogramDataPointSnapshot createSeries(LatencyHistogram histogram, Labels labels) {
        List<Double> upperBounds = DoubleStream.concat(
                        histogram.upperBoundsUs().stream().mapToDouble(boundUs -> boundUs / MICROSECONDS_PER_SECOND),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .boxed()
                .toList();
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, histogram.counts()))
                .sum(histogram.sumUs() / MICROSECONDS_PER_SECOND)
                .build();
    }

    public Stream<MetricSnapshot> buildSnapshots() {
        return builders.stream().map(Supplier::get);
    }
}
