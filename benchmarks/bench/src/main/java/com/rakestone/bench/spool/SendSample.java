package com.rakestone.bench.spool;

/** One record of a {@link SendSampleWriter}. */
public record SendSample(long clientOrderId, int groupId, long journalIndex, long sendTimeNs) {}
