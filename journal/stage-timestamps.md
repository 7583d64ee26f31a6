# Stage timestamps

## Problem

p99 to the venue was 300 to 450 µs above its floor, and experiments that removed one suspect at a time each explained under a
fifth of it. Nothing showed where a slow request had waited. CPU time did not show the busiest stage, because threads spin.

## Decision

A stage reports "the entries through index N have passed" once per batch. It reads the clock only if N crosses a multiple of 32.
Replicas and strategies all know an entry's index, so they sample the same requests without a protocol change. `bench` joins
the samples after the run, along the primary and the replica whose copy was durable second.

These alternatives were reasoned about, not built:

| Option | Why not |
|---|---|
| Timestamps inside the messages | Changes three protocols and the journal, and adds bytes to every request. |
| A record for every batch | A clock read per batch and stage (28 ns in `ClockBenchmark`), and gigabytes in a 30-minute run. |
| Only a histogram per stage | Percentiles of stages do not add up, and do not say which stage delayed the slowest requests. |

## Limits

- Probes before the venue's and the strategy's socket writes were planned and dropped, because those stages do not track a journal
  index. So `egress` combines the handoffs, the write and the receiver's read.
- A request has no index until it is sealed. The requests of one sequencer cycle therefore share the read time of its first chunk.
- The probes' cost was not measured in alternating runs.
