package com.rakestone.bench.fault;

/** One row of faults.csv. */
public record Fault(long timeUs, FaultAction action, FaultTarget target, long durationUs) {}
