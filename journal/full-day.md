# A full day on release 0.2.0

The runs used the [full-day scenarios](../benchmarks/bench/README.md#full-day-scenarios), at 200,000 requests/s with one million working orders.
With random IDs and a million open orders, applying an entry took 0.7 to 1.1 µs, so a replica catches up more slowly.

## Measuring

These figures are from a 32-vCPU AMD EPYC virtual machine that ran the whole cluster and nothing else, with one disk and JDK 25.
Steal is the time, summed over all vCPUs, for which the host ran other guests instead. Every run held the rate and every promise.

| `recovery`, 95 million entries | Target | Steal of 17 ms/s | Steal of 903 ms/s |
|---|---|---|---|
| Five restarts, until caught up | 5 s | 2.6 to 3.5 s | **4.7 to 5.7 s** |
| Rebuild of an empty disk | 30 s | 8.5 s | 9.9 s |
| Longest wait of an order during those | | 10 ms | 27 ms |
| Median of each second's p99 | | 0.89 ms | 4.39 ms |
| Usual p99 to the venue: outside every activity below | | 1.56 ms | 4.78 ms |
| p99 during snapshots | 1.25x | 1.21 ms, 0.78x | 5.23 ms, 1.09x |
| p99 during a replay from sequence 1 | 2x | 0.77 ms, 0.50x | 5.73 ms, 1.20x |
| p99 during the rebuild | 2x | 1.64 ms, 1.05x | 7.00 ms, 1.46x |
| p99 during restarts | | 1.84 ms, 1.18x | 10.41 ms, 2.18x |
| Anonymous memory from 5 to 50 million entries | 2 GiB | 1,596 to 1,598 MiB | 1,596 MiB |
| Its peak, in a restarted replica | 2 GiB | 1,649 MiB | 1,637 MiB |

Steal varies within a run, which distorts the ratios: in the first column, a slow first 20 s raised the usual p99.

| `takeover`, two runs with steal of 1,187 and 1,950 ms/s: longest wait | Under 3 million entries | Over 50 million |
|---|---|---|
| `KILL` | 41 ms; at most 147 ms | 22 to 52 ms |
| `PAUSE` | 83, 98 ms | 76 to 102 ms |
| `STALL_THEN_PAUSE`, its 300 ms stall included, with 59,000 to 61,000 requests in doubt | 446, 460 ms | 420 to 480 ms |

| One run each, with steal under 10 ms/s | Result |
|---|---|
| `full-replay` | 28.3 s for 52 million entries, after the load has ended |
| `random-ids` | p99 of 1.89 ms, faults included; 1,656 to 1,667 MiB; a restart in **5.8 s** and a rebuild in 19.5 s |

The ten-times run lasted 1,800 s, on 24 of the cores while the others were busy: 360 million requests and 744 million entries, with archives
discarded. It had no takeover or violation, and the longest wait was 106 ms. On an earlier build, the same run
[stalled once for about 6 s](memory-bounds.md#the-ten-times-runs).

| Tenth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Median of each second's p99, ms | 3.1 | 1.4 | 2.1 | 2.1 | 1.3 | 1.4 | 2.1 | 3.6 | 1.9 | 1.9 |
| Steal, ms/s | 774 | 524 | 605 | 728 | 329 | 293 | 528 | 989 | 481 | 377 |
| Anonymous memory, MiB | 1,600 | 1,600 | 1,602 | 1,614 | 1,622 | 1,634 | 1,642 | 1,652 | 1,664 | 1,666 |

[Restart time](restart-time.md), [file deletion](file-deletion.md) and
[memory bounds](memory-bounds.md) give the reasons for this design.
