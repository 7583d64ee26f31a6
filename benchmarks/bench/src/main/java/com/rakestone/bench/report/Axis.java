package com.rakestone.bench.report;

import java.util.List;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A chart axis. Its range is from the first tick to the last. */
record Axis(String title, List<Double> ticks, boolean isLogarithmic, DoubleFunction<String> labeler) {
    private static final int MAX_LINEAR_INTERVALS = 6;

    /** Returns an axis from 0 to at least {@code max}, in steps of 1, 2 or 5 times a power of ten. */
    static Axis createLinear(String title, double max) {
        double minStep = Math.max(1, max / MAX_LINEAR_INTERVALS);
        double magnitude = Math.pow(10, Math.floor(Math.log10(minStep)));
        double step = Stream.of(1, 2, 5, 10)
                .map(factor -> factor * magnitude)
                .filter(value -> value >= minStep)
                .findFirst()
                .orElseThrow();
        int intervalCount = Math.max(1, (int) Math.ceil(max / step));
        return new Axis(
                title,
                IntStream.rangeClosed(0, intervalCount)
                        .mapToObj(index -> index * step)
                        .toList(),
                false,
                NumberFormatter::format);
    }

    /** Returns an axis of whole powers of ten, from at least 1, that covers {@code min} to {@code max}. */
    static Axis createLogarithmic(String title, double min, double max, DoubleFunction<String> labeler) {
        int firstExponent = (int) Math.floor(Math.log10(Math.max(1, min)));
        int lastExponent = Math.max(firstExponent + 1, (int) Math.ceil(Math.log10(max)));
        return new Axis(
                title,
                IntStream.rangeClosed(firstExponent, lastExponent)
                        .mapToObj(exponent -> Math.pow(10, exponent))
                        .toList(),
                true,
                labeler);
    }

    /** Returns the position of {@code value}, from 0 to 1. A value outside the range is clamped. */
    double getFraction(double value) {
        double min = ticks.get(0);
        double max = ticks.get(ticks.size() - 1);
        double clamped = Math.min(max, Math.max(min, value));
        return isLogarithmic ? Math.log(clamped / min) / Math.log(max / min) : (clamped - min) / (max - min);
    }
}
