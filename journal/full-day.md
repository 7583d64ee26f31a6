# Running a full day

A gateway's memory and takeover time do not depend on how much it has journaled. Its restart time depends on the open
orders and the snapshot interval. A rebuild also copies the day's event files, so it takes longer as the day goes on.

## Snapshots, restarts and rebuilds

| Operation | What it does | Pacing |
|---|---|---|
| Snapshot | Each replica writes one every `snapshot_interval_entries`, a third of the interval after the previous replica. A replica that is catching up waits until it has, unless its disk space is low. | 100 MiB/s |
| Restart | Loads the latest snapshot, replays the entries after it, and receives what it missed. The JIT warm-up runs for 1 s meanwhile, and in full afterwards. | 192 MiB/s from the primary, or 1.25 times the commit rate while over 4,096 entries are uncommitted. No limit if a commit is waiting for this replica. |
| Rebuild | Copies a snapshot with its event files, from the other standby if possible, then continues as a restart. | 250 MiB/s |
| Deletion | Truncates a long file in steps, unless disk space is nearly low. | 64 MiB/s |
| A strategy's replay | Reads the event files on a background thread. | One 4 KiB read at a time, over all strategies |

A shorter interval shortens restarts and writes more. Above about 500,000 requests/s, lengthen it.

## Disk space

| Use, per replica | Size |
|---|---|
| Snapshots | Two and a spare, of 60 to 75 bytes per open order |
| Segments | The journal since the older snapshot, and the spares. About 110 bytes per request near the peak. At a low rate each entry is padded to 4 KiB, which makes up to 16 GiB. |
| Event files, of the current and the previous day | 25 bytes per request with increasing IDs, 52 with random ones |
| Archives, never deleted automatically | The journal without its padding, compressed |

Allow 150 bytes for each request of the day, plus 20 GiB. A rebuild over an old directory holds two sets of event files.
Below `low_disk_space_mib`, the replica raises an alarm and, as the primary, denies new orders.

## Memory

The heap is fixed at 1,312 MiB in `conf/gateway.jvm.options`, and holds the default [capacities](../docs/using/risk.md#capacities).

| Capacities that do not fit the heap | Result |
|---|---|
| In a gateway's configuration | It does not start, and prints the heap that they need. |
| In `config apply` | The primary refuses the command. |
| Already journaled, by a primary with a larger heap | `status` shows an alarm for that replica. It can run out of memory until it is restarted with a larger heap. |

To raise a capacity, restart each replica with the new `[capacities]` and a larger heap, then run `config apply`.

## Limits

- A strategy can have 16 connections to a replica, and 12 observers. A further observer gets `PROTOCOL_ERROR`. A strategy thread serves
  384 observers, and from 1,024 connections on it allows each strategy two besides its observers.
- A state image is produced as fast as its client reads. A client that reads none of it for 5 s is disconnected, and so is the one
  with the most unsent data when a strategy thread holds over 16 MiB.
- A client repeats its logon if 256 images are in progress (128 for an observer), or if `positions load` or `config apply` interrupts its image.
- A simulated venue answers nothing while it cancels a million orders at once, for most of a second. Its session may be
  reported as down and reconciled.
- With random IDs and a million open orders, applying an entry takes 0.7 to 1.1 µs, so a replica catches up more slowly.
- Nothing scans files in the background. Damage is found when a file is read, archived or sent to a peer.
  `snapshot verify` and `journal verify` read every byte, without pacing, and work on a running replica.

## Measuring

`tools/full-day-benchmarks SCENARIO...` runs `bench` at 200,000 requests/s with one million working orders. The journal
passes 50 million entries after 125 s.

| Scenario | Seconds of load | Shows |
|---|---|---|
| `recovery` | 230 | Snapshots, a replay from sequence 1, five restarts and a rebuild, with p99 during each |
| `takeover` | 180 | `PAUSE`, `STALL_THEN_PAUSE` (60,000 requests in doubt) and `KILL`, once early and three times late |
| `random-ids` | 170 | The rate with random 63-bit IDs, a takeover and a rebuild |
| `full-replay` | 125 | A restart without a snapshot |
| `ten-times` | 1,250 | Memory and p99 over 500 million entries. Checking it needs a host with 64 GiB. |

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
