# Where an order's time goes

All runs are at 200,000 requests/s on a 32-vCPU virtual machine that ran nothing else, unless stated. Its host had other tenants. The
time that the virtual CPUs waited for the host varied from 1 s to 57 s per run, and p50 with it from 0.74 to 2.06 ms on one commit. Single
runs therefore show only large effects.

## Stages

Temporary timestamps at three points in the primary were joined with the history by journal index. One run each, in µs.

| Stage | Disk p50 | Disk p99 | Memory p50 | Memory p99 | Limit at p50 |
|---|---|---|---|---|---|
| Intended send to sealed batch | 45 | 439 | 51 | 355 | 8: one hop |
| Sealed to committed | 532 | 1,419 | 27 | 108 | 416 to 459 on disk; 15 in memory |
| Committed to applied | 116 | 1,007 | 55 | 337 | |
| Applied to read by the venue | 29 | 142 | 23 | 99 | 8: one hop |

The disk's limit is from three C threads that make synced 8 KiB writes, as the time until two of them cover a given instant.

The surprise was the third row. One sync commits about 130 entries at once, and they take 0.5 to 1 µs each. The engine therefore also
adds about 45% to every disk stall.

## What was tried

| Change | Effect by itself | Kept |
|---|---|---|
| Prefetch the rows of uncommitted entries during the sync | Committed to applied, p50: 116 to 98 µs (one run each). The guess that cache misses dominated was wrong: with cached rows an entry still took 550 ns. | Yes |
| Prefetch across consecutive batches on a standby, and for venue reports during their sync | With a million working orders, one run each on a shared machine whose load fell in between: a standby's engine thread went from 57–84% of a core to 42–47%, a restart from 6.2 to 4.7 s, and p50 from 686 to 514 µs. | Yes |
| Zero 768 MiB of segments while idle, and keep the benchmark's venue ledgers off the gateways' disk | Bytes per request: 714 to 539–559. Median per-second p99: 4.0 ms to 1.3–2.7 ms, together with fewer strategy writes per cycle. Not measured apart. | Yes |
| The primary waits between its own syncs, so that two writers share the disk | In C with a 0.5 ms wait, p50 fell from 416–459 to 367–379 µs. In the gateway with a 1 ms wait (commit `39b63db`, reverted by the next), the commit's p50 was 560 and 645 µs against 532. | No |
| Two writes in flight per replica | In C, p50 rose to 537–592 µs. | No |
| All three replicas start their writes together | In C, p50 480–508 µs and p99 3.0–3.3 ms, against 0.7–0.8 ms. | No |

[warm-up.md](warm-up.md), [thread-layout.md](thread-layout.md), [replication-transport.md](replication-transport.md) and
[throughput.md](throughput.md) have the other changes.

## The disk's tail

Most of the worst delays are commits of 3 to 5 ms. The likely cause seemed to be the event files, which grow by direct appends. The C test was run
with one more thread, alternately, on a machine with a load average of 27. Commit p99 in µs:

| Background I/O | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| None | 3,496 | 1,159 | 825 |
| 64 KiB appends, 15 MB/s | 2,864 | 938 | 1,618 |
| 64 KiB overwrites, 15 MB/s | 4,453 | 788 | 1,408 |
| 16 KiB appends, 15 MB/s | 2,809 | 764 | 1,780 |
| 256 KiB appends, 15 MB/s | 2,749 | 1,051 | 1,485 |
| 64 KiB reads, 60 MB/s | 3,192 | 850 | 1,314 |

The round matters far more than the variant, so this test shows no effect of the event files, and they were not preallocated.

The gateway's p99 is still three to four times the floor's. These runs looked for the cause: 15 s each, once, in this order, on an idle
machine. Neither snapshots nor archiving explain it.

| Variant | p50, µs | p99, µs |
|---|---|---|
| Default | 1,292 | 5,133 |
| No snapshots | 937 | 4,493 |
| Archives discarded | 950 | 3,834 |
| The floor | 589 | 1,336 |
| `threads=split`, two generator threads | 1,533 | 5,251 |
| `spin=off`, two generator threads | 1,051 | 2,883 |

[journal-cpu.md](journal-cpu.md) found the cause.

## After the journal thread was pinned

Runs of 8 s on an idle machine, alternately. p50 / p99 in µs:

| Variant | Run 1 | Run 2 | Run 3 | Generator's lag, p99 |
|---|---|---|---|---|
| Default | 481 / 911 | 441 / 862 | 412 / 797 | 47 to 55 |
| No snapshots or archives | 485 / 928 | 463 / 836 | 427 / 707 | 45 to 54 |
| Ten generator threads, which turns their spinning off | 612 / 1,781 | 534 / 1,648 | 557 / 1,536 | 858 to 1,063 |

So neither background I/O nor the default generator explains the distance to the floor.

**Wrong guess:** that a batch's oldest orders, which make the tail, would gain if the engine wrote to the venues after fewer entries. Four
limits alternated every 67 ms within one run of 20 s on a shared machine. The additional socket writes cost more than they saved.

| Entries before the first write | p50 | p90 | p99 |
|---|---|---|---|
| 256 (kept) | 449 | 668 | 1,284 |
| 96 | 456 | 680 | 1,400 |
| 48 | 465 | 701 | 1,551 |
| 24 | 474 | 727 | 1,656 |
