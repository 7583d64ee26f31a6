# Restarting under load

## Problem

A killed replica should be a caught-up standby within 5 s while 410,000 entries a second arrive, with a million working
orders. In the first run it took 54 s. Until "On an idle machine", every figure is from a shared machine with a load average of 15 to 150, so CPU
times mean more than elapsed times. **No run under that contention met the 5 s.**

With `t` entries after the snapshot, an absence of `d` seconds that includes a start of `s`, and a replay of `r` entries a
second, a restart takes `s + (t + 410,000 d) / (r - 410,000)`. The engine thread took 0.74 to 0.88 µs per replayed entry with
increasing IDs and 1.1 to 1.5 µs with random ones. Its profile is flat and mostly cache misses. With `s` = 1.8, `d` = 2.8 and
0.74 µs, the calculated worst cases are:

| Snapshot interval | Restart | Share of the time in which some replica writes a snapshot of 0.7 s |
|---|---|---|
| 5 million entries | 8.7 s | 17% |
| **2 million** | 5.5 s; 4.4 s on average | 43% |
| 1 million | 4.4 s | 86% |

## Changes

| Change | Evidence |
|---|---|
| The prefetcher reads up to 1 MiB per duty cycle instead of 64 KiB | It shares its thread with zeroing and archiving, which move at the journal's rate. Not measured alone. |
| Reads of 256 KiB for the last segment, the snapshot and the replay | Direct reads with `dd`: 0.5 GB/s at 64 KiB, 1.3 GB/s at 256 KiB, 1.8 GB/s at 1 MiB |
| Nodes use the class data archive, and its training runs the warm-up | With the longer reads, the main thread's CPU time fell from 2.00 and 2.06 s to 1.50 and 1.29 s. |
| The JIT warm-up waits until the replica has caught up | Beside a replay it raised the C2 threads' CPU time from about 2 s to between 7 and 18 s. |
| No snapshot while catching up | One that began during a catch-up kept copy-on-write active for about 14 s. |
| Logging starts beside reading the configuration | They took 0.16 and 0.27 s in sequence. Not measured afterwards. |
| A starting replica waits one failure timeout for the other standby before it takes a snapshot from the primary | It may connect to the primary first. Not measured. |
| Catch-up is limited to 192 MiB/s unless a commit waits for it | Reasoning only: unpaced, the receiver writes 1 MiB blocks to the shared disk. |

## On an idle machine

With the changes above, four late restarts took 6.2 to 7.6 s: 1.85 s to start, then 0.93 million entries a second. Each row
below compares variants on one otherwise idle 32-vCPU virtual machine, alternately. Rows used different builds and snapshot phases.

| Change | Restarts without, s | With, s | Kept |
|---|---|---|---|
| JDK 25's ahead-of-time cache instead of the class data archive. Creating it takes 7 s, once per build. | 5.6, 6.0, 5.0, 5.1 | 4.8, 4.7, 4.4, 5.2 | Yes |
| A short warm-up during the start, which also loads the logging and TOML libraries beside the command line's | 5.7, 4.0 | 4.6, 3.7 | Yes |
| The same, with the cache trained for 5 s instead of 1 s on both sides | 5.6, 6.1 | 3.8, 3.8 | The training stays at 1 s, since the first command waits for it |
| 24 compiler threads, all started at once | 3.8, 3.8 | 6.8, 5.0 | No |
| 4 compiler threads instead of the default | 5.1, 5.5, 5.1 | 4.4, 3.4, 3.4 | Yes |
| Catch-up at 96 instead of 192 MiB/s | 3.7, 3.7, 3.1 | 3.3, 3.4, 3.5 | No; p99 did not clearly improve |

[The engine's lower cost per entry](engine-instruction-count.md) gave the rest of the gain.

**The compiler did matter, although 93% of the engine's samples in a long replay were in C2 code.** Sampling the applied index every 200 ms showed 30,000
to 70,000 entries in the first 0.6 s of the replay. With the short warm-up, a trial of 1.4 s, it was 400,000 to 710,000. More compiler
threads then seemed the next step, and made it worse.

Once compiled, the replay ran at either about 1.25 or 2.0 million entries a second, and switched in both directions within one
restart. Sharing a physical core with a spinning thread would explain that; it was not confirmed. The default trap limits, the
parallel collector and disabling Agrona's bounds checks made no difference beyond the noise (two runs each, on a busy machine).

## Orders' latency during a restart

Replicas on one host pin their journal threads to [the same CPU](journal-cpu.md), and one that is catching up keeps it busy. It now
leaves that CPU while it lags. The worst second's p99 fell from 10.1, 8.7 and 9.9 ms to 6.5, 4.9 and 4.2 ms. Before that
change, one rebuild had raised p99 by a factor of 2.11.

With random IDs and the slower engine, orders once waited 70 to 90 ms for several seconds, during both a restart and a rebuild.
Two later runs did not repeat it, and the cause was not found.

## A cursor that never reached the tail

In a replication test with a 16 KiB tail, a restarted standby under continuous load stayed one tail behind. A cursor asked the
prefetcher only for the batches below the tail. Each append evicts about one batch, so if one happened between the request and the
cursor's next poll, the cursor was below the tail again and could ask only for the evicted batches. It reached the tail only if a
whole read overlapped no append.

Nothing in this depends on the tail's length. The restarts above did finish, probably because real reads and appends are irregular;
how long they waited at the 64 MiB tail was not measured.

| Limit of a prefetch | A cursor's lag after 100 cycles with one append each (`JournalTest`) | The standby's lag after 2,000 steps (`CatchUpTest`) |
|---|---|---|
| The index before the tail | 72 entries | 65 entries |
| **The synced index** | 0 | 2 or 3, like a standby that never stopped |

The new limit needs no new invariant: any synced batch could already be evicted, and then requested, at any moment. Its cost is at most
one prefetch ring of batches that the cursor then reads from memory instead.

**Wrong guess:** that both standbys would have the same applied index in every step. Each varies between 2 and 3 entries behind.

With the real 64 MiB tail, the prefetch limit made no measurable difference. A standby that was down for 3 s at 200,000 requests/s rejoined in
2.8, 4.9 and 4.9 s with the new limit, and in 4.3, 4.0 and 4.0 s with the old one. Steal was 9, 385 and 887 ms/s against 442, 353 and 165.
In three earlier pairs of runs the newer build was about 0.4 s slower each time, which prompted this comparison.

## After a long absence

One run of 58 s at 200,000 requests/s (seed 302, steal 410 ms/s) on an otherwise idle 32-vCPU machine. No order waited over 15 ms.

| Standby | Entries in the day | Rejoin, s | Target, s | Snapshot copy, s | Load and replay, s |
|---|---|---|---|---|---|
| Down for 20 s | 7 million | **5.1** | 3 | 0.7 | 2.4 |
| Empty disk | 10 million | 3.2 | 15 | 0.9 | 1.4 |

The first replayed 2.2 million entries, because the other standby's snapshot was 1.3 million older than the primary's. Not tried: copying the newer
one, which would load the primary's replication thread, and asking the standby for a new one.

## Not changed

- **Pre-touching the heap** took 0.3 to 0.9 s. Without it, one thread would touch the tables' 719 MiB anyway.

## With a million working orders

The logs of two full-size runs of release 0.4.0 on an idle 32-vCPU machine give these parts. The target is 5 s.

| Venues | Rejoin, s | Start, s | Entries after the snapshot at the crash | Replayed | Replay, s | Applied, arriving: entries/s |
|---|---|---|---|---|---|---|
| Simulated | 9.7 | 4.1 | 1.9 million | 4.4 million | 5.4 | 810,000; 240,000 |
| FIX | 33.1 | 4.2 | **5.9 million** | 16.7 million | 28.5 | 590,000; 450,000 |

- **The start took 4 s, not the 1 s of the runs above.** It hashes the event files that have changed since the manifest, up to 256 MiB. Only C2's code uses the
  CPU's SHA instructions, and C2 was busy with the engine for the whole start, so the hash ran at about 130 MB/s.
- **The FIX primary's snapshot was three intervals old.** Its scan advances once per duty cycle, and the saturated engine stage had few, long cycles.
- **Wrong guess: the catch-up's pacing.** The FIX replica's journal was current 14 s after its start, and its state machine only after 28 s.

One profiled start with 800,000 orders and about 100 MB to hash, on three CPUs of a busy machine, in CPU time of the main thread:

| Hash | Snapshot load and indexes | JVM, command line and configuration | Allocating the tables | Last segment |
|---|---|---|---|---|
| 950 ms | 440 ms | 330 ms | 90 ms | 90 ms |

| Change | CPU time of the hash, ms | Kept |
|---|---|---|
| None | 746, 716, 774 | |
| **Hash 8 MiB while the libraries load, before C2's queue fills** | 144, 154, 162 | Yes. The starts took 2.2 to 2.4 s instead of 3.1 to 3.3 s, alternately. |
| Hash in the class archive's training instead | 486 | No |
| Blocking compilation of `SHA2.implCompress`; `Tier3DelayOn=100000` | No clear change in the main thread's time | No |
| `-XX:-AOTReplayTraining`; also `Tier4LoadFeedback=1000` | The main thread took 0.55 s less, and the replay 0.5 to 1 s more | No |

On three CPUs, the compilers' 9 s of CPU time then moved partly into the replay, which took 1.7 to 2.4 s instead of 1.6 to 1.8 s. The whole rejoin at
200,000 requests/s was not measured again, because no idle machine was available. By the formula above, the simulated run would take 6.5 to 8 s, so **the target is still missed**
until an entry costs less or snapshots are newer.

Not built:

| Option | Assessment |
|---|---|
| Install a peer's newer snapshot although the journal could be replayed | In the FIX run it would have skipped 5.6 million entries, and costs about 1.2 s. The replica must keep the journal for its archive, and acknowledge during the copy. |
| Scan a snapshot in proportion to the applied entries | It bounds the snapshot's age on a saturated primary, and lowers that primary's rate meanwhile. |
| Verify the hash in the background | The replica could answer from another group's file until then. |

## Over FIX, on a host without spare CPUs

The runs are those of [the takeovers over FIX](failover-time.md#over-fix). **The target of 5 s is missed.** The changes below show no gain in the whole rejoin: in runs of equal length, four replicas needed 24 to 28 s before them, and one 26 s afterwards.
In six runs whose load ended 10 s after the restart, they needed 11.5 to 18 s, so none is known to have caught up under load.

| Phase, in five of those six runs | s | On three CPUs of a shared machine, s |
|---|---|---|
| The JVM, its heap, the command line and the configuration | 1.2 to 1.8 | 0.7 to 0.9; 2.1 and 4.6 when pre-touching was slow |
| Until the last segment is scanned | 0.5 to 0.8 | 0.25 |
| Verifying the snapshot and hashing the last event file | 0.7 to 1.3 | 0.8 to 1.0 |
| Allocating the tables and loading the snapshot | 1.2 to 1.9 | 0.9 to 1.1 |
| Replay in its first four seconds, entries/s | 130,000 to 420,000; 260,000 arrive | |
| Replay after the load's end, entries/s | 620,000 to 980,000 | |

The sixth had no snapshot yet, and 6,700 ms/s of steal.

**The replay is limited by CPU time, and above all the compilers'.** The restarted JVM shares 18 CPUs with 60 strategies, the other standby and the primary's unpinned threads, and its C2 threads waited for a CPU about as long as they ran.
They need 4 s for about 900 methods. Four busy loops beside a replay on three CPUs reproduced the slow start: 80,000 entries a second at first, and the engine's dispatch method reached C2 again only after 5 s.

| Change | Evidence | Kept |
|---|---|---|
| The short warm-up has the cluster's protocols; it had no FIX | The replay's first tenth took 4.1 and 4.9 µs a request instead of 5.3 to 6.7. On the crowded host, the warm-up itself gets too little CPU time to show a gain. | Yes |
| A snapshot's scan advances by 8 rows for each applied entry | A standby's snapshot had taken 3 to 10 s, and takes 2 to 5 s. The writer's limit of 100 MiB/s accounts for over 2 s. | Yes |
| The configuration is formatted once for all saved FIX sessions | For 16 sessions it took 0.55 s of CPU time, beside the replay's start. Not measured afterwards. | Yes |
| The affinity library loads beside the snapshot | The first duty cycle came 0.14 to 0.35 s after the load, against 0.30 s in one run | No |
| Whole rows are copied from a snapshot with an equal layout | Loading took 0.7 to 0.9 s against 0.7 to 1.1; the reads and the compiler dominate | No |
| Eight compiler threads instead of four | Rejoins of 13.9, 13.3 and 11.5 s against 18.3, 13.2 and 14.7, but with less steal. Six to twelve made no clear difference on three CPUs. | No |
| `-XX:-AOTReplayTraining`; `-XX:-TieredCompilation`; lower thresholds for C2; no load feedback | No gain beyond the noise, in one or two runs each | No |

By the formula at the top, 5 s needs a start of 2 s and a replay of over a million entries a second from its first moment. The snapshot is 6 s old on average, so 10 s of traffic must be replayed.

Not built: the three reads of the start in parallel, which would save up to 1 s; and a peer's snapshot on request, whose writing and transfer take about as long as the replay that it saves.

## The phases over FIX, and what bounds them

**The target of 5 s is still missed.** Each run is `bench --rate 200000 --working-orders 1000000 --strategy-processes 60 --venue-protocol fix --fix-acceptor lean` for 25 to 28 s, on a 32-vCPU host that
ran nothing else. The primary was killed at 13 s and restarted 2 s later. Temporary log records gave the phases. **The two columns are from different hosts, and the second had far more steal.**

| Phase, s | Before: six runs, steal under 80 ms/s where recorded | After: six runs, steal of 600 to 6,700 ms/s |
|---|---|---|
| The JVM, with its heap's pre-touch | 0.35 to 0.65 | 0.43 to 1.01 |
| The command line | 0.42 to 0.62 | 0.47 to 0.75 |
| The configuration, keys and TLS; afterwards also the affinity library | 0.51 to 0.76 | 0.48 to 0.94 |
| The last segment | 0.18 to 0.42 | 0.11 to 0.36 |
| Verifying the snapshot | 0.52 to 1.04 | **0.09 to 0.13** |
| Allocating the tables and loading the snapshot | 1.19 to 1.72 | **0.63 to 0.95** |
| Until the first duty cycle, in three runs before | 0.26 to 0.32 | 0.12 to 0.25 |
| The whole start | 4.1 to 4.9 | 2.8 to 3.9 |
| A transfer | None | None |
| Entries after the snapshot at the crash, millions | 0.6 to 1.6 | 0.7 to 2.7 |
| Replay until it first exceeds 400,000 entries/s | 1.0 to 1.5 | 1.5 to 5.5 |
| Replay afterwards, entries/s; 260,000 arrive | 770,000 to 1,100,000 | 450,000 to 1,000,000 |
| **Rejoin** | 13.5 and 15.4; 11.5 to 13.4 in four runs with a CPU for the engine | 10.5 to 14.9 |

The 17 CPUs that no order path has were saturated, with about one idle, and each of the restarted JVM's threads waited for a CPU about as long as it ran.

| Change | Evidence | Kept |
|---|---|---|
| A lagging standby's engine takes its sequencer's CPU | Its wait for a CPU fell from 2.3 s to 0.2 to 0.4 s | Yes |
| The start runs on that CPU, and a generated snapshot gets the loader compiled first | The load's row above; the two were not separated. `StoredTable.readRow` had waited 1.6 s in C2's queue. | Yes |
| The event file is hashed beside the load. A mismatch repeats the start in the former order. | The verification's row above | Yes |
| The class archive's training starts a real gateway; it ran only `gateway --help` | No clear gain in a phase. picocli's 170 classes are still loaded from their jar. | Yes |
| C2 skips the JDK's class loading and lambda linking | Those took about 1.9 of C2's 9 s in one compilation log | Yes |
| C2 also skips the warm-up's own methods, which took 1.5 s | No gain in three starts on three busy CPUs. The second column has it. | No |
| The engine's warm-up ends when the replay starts | In the second column it ran for another 1.8 to 3.3 s of CPU time, and the replay was slow until then. Three starts on three busy CPUs showed no difference. | Yes |
| Eight or nine compiler threads | 11.5 against 12.0 s before; 10.5 and 14.1 against 12.8 and 14.9 after, with unequal snapshot ages | No |
| `-XX:-AOTReplayTraining` | 13.4 s before, and 13.0 s after | No |
| A snapshot every 700,000 entries | 12.6 s | No |
| `-XX:InlineSmallCode=1000` | 4.2 to 4.9 s against 5.0 to 6.4 s on three busy CPUs. Its cost at the peak was not measured. | No |

**Wrong guess: that a shorter start shortens the rejoin by as much.** C2 needs 13 to 20 s of CPU time on this host, for about 1,000 methods, and gets under two CPUs. Until it has finished, the replay barely
outruns the new entries, so an earlier replay mostly waits longer for it.

Even with compiled code from the first entry, a start of 3 s, a mean snapshot age of 1.1 million entries and 830,000 entries/s give 7.2 s by the formula at the top. So 5 s needs both a state that is not
replayed, such as a peer's snapshot that is taken when the replica connects, and CPUs for the compiler, as on a host of its own. Neither was tried.

## The compilers' options and the archive's training

**No change was kept, and the target of 5 s is still missed.** Rejoins at 200,000 requests/s over FIX, with 60 strategy processes, on a 32-vCPU host. A stall's proxies take two more CPUs. Rejoins that outlasted the load are omitted.

| JVM options | Fault | Steal, ms/s | Rejoin, s |
|---|---|---|---|
| The gateway's | Stall | 1,130 | 27.3, 23.4, 21.5 |
| | Stall | 610 | 20.9, 20.5, 20.7, 23.6 |
| `InlineSmallCode=1000` | Stall | 332; 154 | 18.8; 14.1, 17.1, 20.6, 21.0 |
| | Crash | 80 | 11.5 |
| Also nine compiler threads | Stall | 537 | 19.5, 19.7, 18.6 |

| Phase | After the crash, s | After a stall, s |
|---|---|---|
| The JVM and its heap, the command line and the configuration | 1.2 | 1.9 to 2.4 |
| The journal's last segment, and verifying the snapshot | 0.5 | 0.5 to 1.2 |
| Loading the snapshot, and starting the threads | 0.9 | 1.2 to 1.7 |
| A replay that is slower than the 250,000 entries that arrive in a second | 1.0 | 1 to 5.5 |
| The rest, at 450,000 to 700,000 entries/s | 7 | 9 to 17 |

The engine has its own CPU and never waits for it. The C1 thread needs 2.5 to 3.7 s, for about 9,000 methods, and after a stall waits for a CPU for 8 to 9 s. Until it has finished, much of the replay is interpreted.
When the load ended during the start, the same replicas rejoined in 6.2 to 7.8 s.

Locally, a replica loaded a snapshot and replayed 3 million entries on three CPUs of a shared machine. Nothing arrived meanwhile.

| Variant | Caught up after, s | CPU time, s |
|---|---|---|
| Unchanged | 8.3, 8.1, 8.5, 7.7 | 19.6, 19.1, 19.6, 17.3 |
| `InlineSmallCode=1000`; `=500` | 6.4, 8.7, 7.9; 8.3, 7.2 | 14.7, 19.6, 18.2; 18.7, 16.1 |
| `FreqInlineSize=100`; `MaxInlineLevel=6` | 8.4, 8.7; 7.9, 8.1 | 18.6, 19.0; 18.5, 19.4 |
| Fewer loop optimizations, and no escape analysis | 6.9, 8.0 | 16.1, 19.1 |
| The default trap limits | 7.2 | 16.7 |
| Nine compiler threads; `SkipTier2IfPossible`; `-AOTReplayTraining` | 8.7; 8.2; 8.5 | 20.3; 19.1; 20.8 |
| Only C1 | 10.7 | 17.9 |
| The training compiles none of 28 start-up packages | 9.2, 9.1 | 22.3, 22.3 |
| The training compiles only the engine, the protocol and the event store | 9.3, 6.9 | 21.8, 17.1 |

**Wrong guess:** that the archive's eager compilation of start-up code delays the engine's. A training without that code gained nothing. `InlineSmallCode=1000` may gain 10%, but its cost at the highest rate was not measured.
