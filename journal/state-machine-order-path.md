# The state machine's order path

## Problem

One group needs about 4.2 million requests and reports a second. The state machine alone took 319 ns for each, eight times
`StateMachineFloor`, which does the core of the work on plain arrays. Its profile was flat
([engine-instruction-count.md](engine-instruction-count.md)). The target was 2.5 times the floor.

## Result

**The cost fell by 40%, and the target was missed.** Thread CPU time per request or report, in ns: median and range of nine passes in
three processes. JDK 25; the variants ran at the same time on a 32-core machine with a load of about 20, so compare only within a table.

| | 20,000 working orders, increasing IDs | A million, random IDs |
|---|---|---|
| Before, with events hashed but not stored | 319 (243 to 335) | 447 (372 to 497) |
| After, on the same journal | 190 (174 to 245) | 272 (206 to 308) |
| After, with reports in runs | 203 (173 to 276) | 251 (200 to 287) |
| `StateMachineFloor` (increasing IDs only) | 39 (34 to 49) | 77 (52 to 88) |

For each new order the journal has one cancel, 0.14 replaces, 0.1 fills and 0.05 denials. Its fills are single entries.

```sh
RAKESTONE_JAVA_OPTIONS='-Xms4g -XX:+AlwaysPreTouch' benchmarks/micro/run StateMachine
```

## One thread or partitions

Commit 4118d3f partitions the floor by account, with a fifth thread that merges the outputs and numbers them per strategy and per
session. Commit b65890a removes it. Four passes each:

| ns per entry | 20,000 | A million |
|---|---|---|
| One thread, CPU time | 40 to 49 | 84 to 101 |
| Four partitions and the merge, elapsed | 22 to 36 | 38 to 47 |

Five spinning threads gave about 1.2 and 2.4 times the rate of one. The prototype also has none of the state that spans accounts: a
strategy's IDs, a session's queue and throttle, and the capacities. Each of those can deny an order, so it would need a handoff inside
an entry. One thread was kept. The real handlers are heavier than the floor, so they would gain more from partitions than this shows.

## Options

Instructions were counted by single-stepping the thread. Times are four passes with 20,000 orders, beside the variant in the last column.

| Change | Instructions per entry | ns | Compared with |
|---|---|---|---|
| One cache line per order, an extension table for fills and replaces, tagged hash links, no `RowEditor` | about 2,400 | 224 to 358 | Before: 243 to 310 |
| Bounds checked once per row, unchecked column access | no clear change | 266 to 303 | Before: 221 to 280 |
| Straight-line fast paths beside the handlers, and event records (242a8ed) | about 1,750 | 158 to 201 | Before: 249 to 356 |
| A cache of request pages, tags along a whole chain | | 134 to 155 | The row above: 137 to 193 |
| The fast paths merged into the handlers (fd7a60b) | about 1,900 | 162 to 179 | The row above: 132 to 172 |

The first two rows gained nothing with 20,000 orders. With a million they gained about 17% together.

The fast paths stated every risk check twice, so a new limit could have been left out of one. Merging them cost about 10% with 20,000
orders and under 5% with a million. In return shared accounts, throttled sessions, replaces and denials use the same code.

Not adopted:

| Option | Effect |
|---|---|
| The JVM's default trap limits, which make null checks implicit | 5 to 30% faster, but a takeover's first denial discards the compiled code |
| Fixed `dontinline` boundaries, forced inlining, `-XX:-ClipInlining`, `-XX:-UseCompressedOops` | Within the noise |
| No prefetching | 279 to 299 ns against 168 to 197, even with 20,000 orders |

## Wrong guesses

- The digest and the copy-on-write test looked like the cost of a write. Grouping them gained nothing. About a third of all instructions
  are tests and branches, most of them null and bounds checks on the way from a handler to a table to its array.
- Small accessors are not always inlined. Once a compilation has used its 8,000 bytes of inlining, `Column.get` becomes a call.
- Report runs were expected to save time here. They save journal bytes; decoding one costs what its frame header did.

## Equivalence

The earlier build and this one replayed the journals of 100 simulator seeds in each layout, and of one generated load in each: 581
journals with 543,879 entries. Events, alarms, logouts, venue requests, allocation messages and final account exposures were equal.
Merging the fast paths also kept each final digest equal.

## Adding a limit

In a trial, a seventh `LimitType` needed edits of `LimitType`, `LimitValues` and the audit's `LimitUsage`. `limits set` and `limits show`
then worked on a cluster, and the golden journals replayed. Its check goes in `LimitChecks`.

## Long steps

- The first batch after a pause expired the whole rate window. A window of over 65,536 admissions now requests a tick every 20 ms.
- A shared account's default position limit is reviewed against all its symbols in one entry. Fewer lookups took that from 9 to 15 ms
  to 5 to 6 ms for 30,000 symbols. It needs a cursor, because a base row must not resume before each symbol's deficit is frozen.

## What remains

The floor has no request queue, scope index, lowest-free-row allocator or digest. Each costs 50 to 200 instructions per use.
