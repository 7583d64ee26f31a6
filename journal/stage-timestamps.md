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

## First results

One run each of 5 s at 200,000 requests/s, on 32 cores in disk mode, as mean / mean of the slowest 1% in µs. Host steal was high and
differed, so the tails cannot be compared between the columns.

| Stage | 2 strategy processes | 60 |
|---|---|---|
| `send_lag` | 20 / 280 | 110 / 400 |
| `ingress` | 43 / 175 | 69 / 364 |
| `sequence`, `replicate`, `acknowledge` and `commit` | 40 / 45 | 40 / 50 |
| `write_queue` | 188 / 1,731 | 131 / 940 |
| `sync` | 272 / 1,174 | 208 / 764 |
| `apply_queue` and `apply` | 25 / 142 | 34 / 815 |
| `egress` | 30 / 88 | 37 / 567 |
| Host steal, ms/s | 780 to 1,540 | 330 to 590 |

The disk path dominates. With 60 processes the median `send_lag` rises from 2 to 83 µs. They park instead of spinning, so the suspect
is the kernel's default timer slack of 50 µs. That is untested.

At 2,000,000 requests/s the primary's state machine had a duty of 100%, and the backlog showed as `ingress`, which includes the wait
in the client and the socket. Duty is not utilization for a stage that batches: the sequencer had 95% at 200,000/s and 85% there.

## Limits

- Probes before the venue's and the strategy's socket writes were planned and dropped, because those stages do not track a journal
  index. So `egress` combines the handoffs, the write and the receiver's read.
- A request has no index until it is sealed. The requests of one sequencer cycle therefore share the read time of its first chunk.
- The probes' cost was not measured in alternating runs.
