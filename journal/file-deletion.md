# Deleting files beside a synced journal

## Problem

At 200,000 requests/s with a million working orders, p99 was 14.6 ms. Orders waited 15 to 25 ms about every 1.6 s, which is
how often some replica completes a snapshot. Yet p99 during snapshots was 0.92 times p99 outside them.

That ratio hid the cause. The stall came just after each snapshot, when the obsolete one was deleted, and so it counted as
the usual latency. The file system was ext4 with `discard` and no journal. An earlier search with 50,000 working orders had
[ruled snapshots out](order-path-latency.md).

## Measurement

Three processes made 8 KiB direct, synced writes in a loop on an idle 32-vCPU virtual machine. A fourth processed one 60 MiB
file at 100 MiB/s. These are medians of six alternating runs, with percentiles weighted by time.

| Background operation | 64 KiB steps: p90, p99 in µs | 256 KiB steps |
|---|---|---|
| None | 365, 477 | |
| Read | 429, 594 | 397, 566 |
| Overwrite | 462, 707 | 402, 568 |
| Append | 652, 924 | 550, 767 |
| Truncate | 644, 945 | 503, 743 |

Freeing the whole file in one call blocked the writers for 9 to 32 ms in each of twelve runs.

**A wrong guess: shorter background I/O always delays the journal less.** At 100 MiB/s, the number of operations mattered more.

## Decision

- A snapshot overwrites an obsolete one's state file, so it allocates and frees only the difference in length. That costs the
  space of a third state file.
- Every other long file is renamed, and then truncated in 256 KiB steps at 64 MiB/s. That covers merged index runs, the previous
  day's events, surplus segments, and the recycled segments that a restart discards. Near the low-space threshold, files are
  deleted at once.
- Background I/O uses 256 KiB chunks, except archives and event pages, which are slow enough that [short writes](retention.md) are better.

With all three, the longest wait outside snapshots and faults was 10 ms, and the median of each second's p99 fell from 10.4 to
4.6 ms (one run each, of 232 and 56 s). They were not measured separately in a cluster.

Two truncations remain unpaced: a state file that is much shorter than the one it overwrites, and the events after the snapshot
at a restart.
