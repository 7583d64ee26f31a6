# The sequencer and the journal writer at ten times the peak rate

## Problem

At 406,000 requests/s the sequencer was 38% busy, because it checked and copied each entry alone. The journal writer copied each batch into a
4 MiB queue for the archiver before its sync. At 2,000,000 requests/s that queue holds about 40 ms, and an overflow makes the archiver read the
whole segment from the journal's disk.

## Changes

| Change | Effect |
|---|---|
| `BatchBuilder.appendFrames` walks a chunk's headers and copies it once | Sealing takes 5.2 ns per entry and a standby's validation 5.6, against 1.4 for a copy and a checksum (`SequencerBenchmark`, cached data, a busy machine). The earlier cost was not measured in this benchmark. |
| The archiver reads the journal's 64 MiB tail through `RingFollower` | One copy less before each sync, 4 MiB less memory, and 16 times the slack. Not measured alone. |

The first version of `appendFrames` lost the condition that a primary's state is confirmed. Four cases of `DivergenceTest` found that.

## What does not shorten a commit

`benchmarks/disk/quorum-sync.c` runs three writers on the CPU of the disk's interrupts, and reports the time until two have synced a given
instant. Four alternating rounds of 0.7 s on an otherwise idle 32-vCPU machine; steal was not recorded. p50 / p99 in µs:

| Variant | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| **4 KiB writes, three yielding threads, as in a local cluster** | 175 / 295 | 227 / 435 | 224 / 413 | 191 / 343 |
| 2 KiB | 203 / 333 | 253 / 1,333 | 219 / 365 | 302 / 1,132 |
| 8 KiB | 187 / 338 | 226 / 720 | 234 / 427 | 193 / 358 |
| 16 KiB | 189 / 324 | 218 / 393 | 235 / 604 | 207 / 359 |
| 64 KiB | 229 / 724 | 281 / 536 | 321 / 504 | 334 / 1,709 |
| One yielding thread | 187 / 344 | 211 / 559 | 192 / 332 | 263 / 1,046 |
| None | 259 / 400 | 244 / 446 | 233 / 338 | 325 / 568 |
| One, and the third writer pauses for 0.3 ms | 183 / 359 | 202 / 377 | 212 / 397 | 275 / 504 |
| One, and the third writer pauses for 4 ms | 171 / 386 | 180 / 330 | 198 / 394 | 227 / 464 |

**Wrong guess:** that shorter journal writes would close part of the gap to the floor. Up to 16 KiB the length has no visible effect, so the
4 KiB sector stays. A third writer that pauses for 4 ms may gain 20 µs at p50 and gains nothing at p99, so it was not built again.

In the cluster at 200,000 requests/s, with at most 10 ms/s of steal, the stages `write_queue` and `sync` took 102 to 107 and 211 to 218 µs at
p50, on another machine of the same kind. Sequencing, replicating, acknowledging and committing took 40 to 45 µs together, of which the
standby's handoff from its writer to its socket took under 2. A standby that syncs on its socket's thread could gain no more than that.
