# The engine stage's instruction count

## Problem

An entry took 550 ns even with its rows cached, and the sampling profile was flat ([throughput.md](throughput.md)). The machine
has no hardware counters, so the engine thread was single-stepped with `ptrace` for 400,000 instructions, and the trace was joined
with the JIT's code map and disassembled. That tool is not in the repository.

A venue report executed about 4,000 instructions:

| Operation | Instructions | Cause |
|---|---|---|
| Reading or writing one SBE field | 25 to 37 | Null checks, a class check on the buffer, its bounds check, its base and offset |
| Writing one column | 30 to 45 | The digest, and a copy-on-write call after which the compiler reloads every field |
| Hashing, storing and encoding one event | about 1,000 | Mostly the first row |
| Deleting a row | 209 | Hash index, row loop, allocator loop |
| Prefetching | about 900 | Mostly the first row |

## Result

**An entry costs 0.43 of what it did.** That is still above the 240 ns that 2,000,000 requests/s need.

| Journal | Before, ns per entry | After |
|---|---|---|
| Synthetic, 20,000 working orders: median pass (range) | 1,180 (1,161 to 1,209) | 503 (382 to 535) |
| The same: sum of each slice's fastest pass | 886 | 328 |
| Synthetic, random IDs, a million working orders, 44 million entries | 1,569, 1,709, 1,693 | 669, 802, 739 |

## Method

`EngineStageBenchmark` reports thread CPU time for prefetching, applying, storing and encoding, in duty cycles of about 130 entries.
The synthetic journal has batches of at most seven entries, as a cluster has at the peak rate, and no fills or denials. The benchmark
also accepts a replica's data directory. It has no sockets, and no other thread shares its cache lines.
The figures here precede its move to JMH, which dropped the minimum of each slice over the passes.

```sh
benchmarks/micro/run EngineStageBenchmark
```

Every figure is from JDK 25 on eight virtual cores that builds and simulations shared. One build's passes ranged from 353 to 898 ns.
The variants therefore ran as processes that took turns of 100 ms on the same core. That empties the L2 cache at every turn, so the
medians are high; compare only within a table. The random-ID runs were simultaneous, on different cores.

## Options

Each row adds one change to the row above it. First on a journal recorded from an overloaded cluster, with 73 entries per batch:

| Change | Passes, ns | Median |
|---|---|---|
| Before | 879, 861 | 870 |
| `RowEditor`: one copy-on-write test for several columns, an additive digest, an allocator without loops | 813, 810, 860 | 813 |
| `SmallTable`: scalars, sessions and strategies are digested on demand and copied when a snapshot starts | 807, 826, 939 | 826 |
| Prefetch each entry once | 765, 834, 917 | 834 |
| Requests and order reports decoded from a byte array | 736, 749, 730 | 736 |
| Events, event pages and venue requests encoded into byte arrays | 656, 677, 699, 649, 747 | 677 |
| The rate window as an unrolled list, 8 bytes per admission | 694, 702, 692, 736 | 698 |

`SmallTable` and the rate window show no gain beyond the noise. They were kept because a write to a small table takes about 11
instructions instead of 30, and the window takes half the memory. Most windows of this journal hold one batch, and those were already
prefetched only once.

Then on the synthetic journal:

| Change | Passes | Range, ns | Median | Fastest slices |
|---|---|---|---|---|
| Before | 2 | 990 to 1,076 | 1,033 | 727 |
| All of the above | 6 | 504 to 581 | 541 | 387 |
| Block bitmaps instead of each strategy's order list | 7 | 467 to 562 | 497 | 343 |
| Venue requests in pages of 16, and not prefetched | 7 | 396 to 510 | 468 | 319 |
| Batches applied from the window's array, without a copy (kept: less code) | 7 | 380 to 495 | 470 | 317 |
| Prefetch aliases only for unknown targets; also a chain's second row, symbols and scope tags | 8 | 379 to 473 | 433 | 304 |
| A shorter event hash, no enum switches or maps, limits indexed directly | 8 | 368 to 453 | 427 | 300 |
| Position rows padded to one cache line (reverted), chain links loaded only when needed | 8 | 353 to 470 | 427 | 300 |

The first step gains far more here than on the recorded journal. The likely reason is that a prefetch pass has a fixed cost, which
each small batch used to pay; that was not measured alone.

JVM options on the final build, whose median was 503 ns in that run. None was adopted.

| Option | Median | Fastest slices |
|---|---|---|
| None | 503 | 328 |
| Default trap limits, which allow deoptimization at a takeover | 477 | 295 |
| `-XX:-OmitStackTraceInFastThrow` | 540 | 343 |
| No loop unrolling or strip mining | 543 | 335 |

## What the gains cost

- A cancel-all cancels in row order instead of newest first. It scans 64 tags for each block in which the strategy has had an order since
  its last cancel-all, so the first one can scan every tag. Strategies with over 4,096 orders always did.
- A snapshot's start encodes every strategy's and session's row at once, and a digest reads them.
- A request page with one unanswered request holds 16 rows. Only a reconciliation that drops most of a queue leaves such pages.
- The field types of the frequent messages are repeated outside the schema. Their offsets still come from the generated codecs.

## Wrong guesses

- The table layer was expected to be the structural cost. The buffer accessors and the number of prefetched cache lines mattered more.
- Turning Agrona's bounds checks off had gained only 7%, which seemed to clear the codecs. The check is under half of an access.

## What remains

Prefetching is 24% of the time, events are 17%, and the rest is spread evenly. About half of the instructions in the traces that were read
load a table, its array and its length, and check them. Rows as Java objects would remove those, but need another snapshot design.
