# Which CPU runs the journal thread

## Problem

At 200,000 requests/s, p99 to the venue was 3 ms, against 1.3 ms for Aeron Cluster and 0.7 ms for the floor. Most of the tail was
commits of 3 to 5 ms. Turning off spinning had shortened them, which made no sense as a property of the disk.

## Cause

A synced write is two disk operations, a write and a flush. The disk has one queue, and one CPU handles all of its interrupts. Each
completion wakes that CPU from its idle state, and it then wakes the writer's CPU. In a virtual machine each wakeup goes through the
host's scheduler, and waits longer the more virtual CPUs are busy.

Three C threads made synced 8 KiB writes beside a number of busy threads. The figure is the time until two of them cover a given
instant: p50 / p99 in µs, as medians of seven alternating 1 s runs on a shared 32-vCPU machine.

| Writers | 0 busy threads | 8 | 18, as in the benchmark |
|---|---|---|---|
| Not pinned | 503 / 908 | 562 / 1,372 | 683 / 2,751 |
| On the interrupt's CPU | 408 / 752 | 407 / 740 | 411 / 1,805 |
| **The same, beside a thread that yields in a loop** | 355 / 726 | 348 / 956 | 343 / 927 |
| The same, beside a `SCHED_IDLE` thread that spins | 342 / 647 | | 327 / 1,192 |

A CPU of its own for each writer gave 482 and 592 µs at p50 without busy threads, so it is no better than not pinning.

## Choice

`PinnedJournalAgent` pins the journal thread and one yielding thread. `SCHED_IDLE` was rejected: any other busy thread starves such a
thread, and a JVM safepoint would wait for it. A multi-queue disk completes on the submitting CPU, so nothing is pinned there.

The three replicas of a local cluster share that CPU. Their writes use about 60% of it, and a context switch costs 4 to 5 µs.

The peer and the floor have the same placement as `--sync-cpu`, so the comparison does not favour the gateway.

## What did not help

| Option | Result |
|---|---|
| The primary syncs only every 2 ms, which leaves the disk to the standbys | It alternated with the default every 134 ms within one run, which cancels the host's noise. Commit p50 was 457 µs against 441 to 445, and p99 2.4 to 2.6 ms against 2.3 to 2.9. A commit then waits for the slower of two writers instead of the middle of three. |

## What remains

A block trace shows a write of 52 to 73 µs and a flush of 42 to 57 µs at p50, one operation at a time. Three replicas keep the disk
80 to 90% busy. About one journal write in eight also writes its inode, probably for the modification time.

To measure that, an experiment wrote without `O_DSYNC` and then synced another, clean file, which flushes the device but writes no inode.
It alternated with the default every 268 ms within one run of 20 s. Latency to the venue, in µs:

| Write | p50 | p90 | p99 |
|---|---|---|---|
| `O_DSYNC` | 473 | 725 | 1,537 |
| A flush through another file | 450 | 659 | 1,402 |

It was rejected: no interface guarantees that syncing one file makes another durable. The `lazytime` mount option may gain the same, and was not measured.

## In the cluster

Commit 8d8ef9b at 200,000 requests/s on an idle machine, alternately. p50 / p99 in µs:

| System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Gateway | 501 / 947 | 536 / 1,058 | 474 / 926 |
| Gateway, `journal_affinity=off` | 714 / 2,114 | 724 / 2,573 | 689 / 2,341 |
| Aeron Cluster | 803 / 1,380 | 806 / 1,162 | 778 / 1,177 |
| Aeron Cluster, `--sync-cpu` | 932 / 2,640 | 825 / 2,136 | 748 / 1,924 |

With 60 strategy processes, p99 is 7.9 to 12.1 ms. The guess that they displace the pinned thread was wrong: unpinned, on another machine,
it was 12.2 to 18.7 ms.
