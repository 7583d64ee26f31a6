package com.rakestone.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Accumulates the resource use of one node, across its restarts, from the moment of construction. */
final class NodeUsage {
    final String name;
    final List<Long> anonymousMibSeries = new ArrayList<>();
    final ThreadTimes threadTimes = new ThreadTimes();
    long cpuTimeNs;
    long writtenBytes;
    long peakRssMib;

    private final Supplier<Optional<ProcessHandle>> processFinder;
    private ProcessSample previous;

    NodeUsage(String name, Supplier<Optional<ProcessHandle>> processFinder) {
        this.name = name;
        this.processFinder = processFinder;
        previous = readSample();
    }

    void addSample() {
        ProcessSample sample = readSample();
        ProcessSample baseline = sample.pid() == previous.pid() ? previous : ProcessSample.NONE;
        // A process that exits while it is sampled reads as zero.
        cpuTimeNs += Math.max(0, sample.cpuTimeNs() - baseline.cpuTimeNs());
        writtenBytes += Math.max(0, sample.writtenBytes() - baseline.writtenBytes());
        peakRssMib = Math.max(peakRssMib, sample.peakRssKib() / 1024);
        anonymousMibSeries.add(sample.anonymousKib() / 1024);
        previous = sample;
    }

    void sampleThreads() {
        processFinder.get().ifPresent(threadTimes::addSample);
    }

    private ProcessSample readSample() {
        return processFinder.get().map(ProcessSample::read).orElse(ProcessSample.NONE);
    }
}
