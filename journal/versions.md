# Versions, snapshot layouts and golden files

## Problem

After the first release, no test read a file of an earlier build. Swapping the quantity and price columns of `OrderTable` passed all
218 engine tests, although a stored snapshot then gave "20 at 500" for "500 at 20". A replica skipped an entry of an unknown type with
an alarm, and diverged. All links shared one protocol version. Many rules were about to change at once.

## Snapshots

| Option | Result |
|---|---|
| Raise a format number at each layout change | What we had. It relies on someone remembering, and refuses data that must be kept. |
| Store a hash of the layout | Never misreads, but migrates nothing. |
| Store each column's name and bit range, and load by name | Chosen. The description is about 6.5 KB. Writing still copies whole words. |

Format 8 has no description, so `format-8.txt` is a frozen one. A stored bit outside every described column is an error, which checks
that file against the released snapshots. A non-zero value that has no column is refused. A zero is accepted, and that permits a
rollback: before activation, a later build's new columns are all zero.

## The digest

Builds in one group compare digests, so a digest must not depend on the layout. It was a sum of words, weighted by their index.

- Keeping it works only while columns are appended and tables keep their order. The first change that followed, which widened two
  order columns, moved other columns.
- Not comparing digests between builds would turn the check off when divergence is most likely.
- Chosen: weight each value by a hash of its column's name. A write has the same two multiplications. Clearing a row now visits its
  columns instead of its words. That cost has not been measured on a quiet machine.

The header rows of `ListTable` and `RingTable` overlay other columns, which a word digest never noticed. They needed names too.

## Refusing the first release

The first plan was to raise the version in `replica.meta` alone. The released audit commands do not read that file, and would have
skipped new entries in the old active segment. So an upgraded replica starts a segment of format 3 before it writes any entry.

We first refused admin protocol 1 too. That broke clients written from the documented JSON protocol, so it is accepted again.
The released `status` then printed `NOT_TRADING` for a healthy cluster, because it refuses an unknown key. A version 1 connection now gets
only the keys in a frozen list.

## Golden files

Files from real clusters cover the formats but few rules. So a seeded generator also runs on the released engine classes, with
operator commands in any state of the day. Counting its outcomes mattered: the first corpus had no `NOTIONAL_LIMIT` denial, no
`StagePrepareEntry` and four allocation demands, and 1,272 denials in its single-group journals were `UNKNOWN_ORDER`. Targeting acked
orders and drawing tighter limits gave 40, 63 and 100 of the first three.

The test compares every column with the released snapshot at the same index. Equal outputs are not enough, because replicas start
from different snapshots, and would report a divergence if a replay produced any other state.

## Named rules, and a test for each

The engine had 36 branches on `isVersionActive(V2)`. Forced to true, 13 survived all engine tests. They are now 35 constants of `Rule`;
`tools/mutations/force-rules` forces each one on and off, and names the first test that fails.

| Tests | Undetected, of 70 |
|---|---|
| The existing ones, with random golden journals of both releases | 21 |
| Also `Version2RulesTest`, and a golden journal with 520 deficits in one account | 2 |
| Also two direct tests of the review timer | 0 |

- A first version of the tool built the property's name by concatenation, and `AllocationTest` then failed for every rule. The tool
  therefore runs the tests once without a forced rule.
- We expected the random journals of 0.1.0 to detect the exemption of reducing replaces, because half of their replaces reduce. They did not.
- Four rules only bound the work of an entry, so they need more than 512, 4,096 or 8,192 rows. Random inputs never reach those sizes.
- `SETTLED_BASE_ROW_SKIP` looked equivalent under version 1. It is not: a review adds the holders that a `RETAIN` message left out,
  which changes the digest.

## The golden files of 0.2.0

The recorder now targets only the latest release, because existing files are never recorded again. Keeping one source that compiles
against every release would have excluded the commands and entries that 0.2.0 added. `v1/many-symbols` was added later, with
`ManySymbols` compiled against 0.1.0.

## The rolling upgrade on real processes

`check-upgrade --scenario rolling` keeps one `load` running through every step, so that `verify` gets the day's whole history. A load
for each step would need no fixed duration, but would leave the restarts between two loads idle. Each direction includes a replica
with an empty disk, so that snapshots also pass between the builds.

The fixed duration has a cost. With a load average above 100 on 32 cores, the steps outlasted 300 s of load in all three layouts, and the
check failed, although every request was answered. At a load average of 40, they took 134 s.

## What 0.2.0 says after the activation

Once columns of version 3 had values, 0.2.0 refused such a snapshot with only `cannot load the snapshot`, without the cause.
`tools/check-upgrade` found that. A manifest with digests now has format version 4, which 0.2.0 refuses by name. The guess that it would then exit
with 2 was wrong: it exits with 1 for every storage error, so systemd retries it, and the check now accepts both codes. A snapshot without
any event file has no digest, and still gets the old message.

## The golden files of 0.5.0

Earlier files were recorded after their release, so nothing pinned a version's results between its release and the next change.
Those of version 5 are recorded before the release, by `tools/golden/record-version`, and replayed by the live engine.

- The generators have no OUCH session, pool, order type or scale, but the simulator has. Instead of extending them, `JournalSelection` runs 16 seeds
  with each protocol, and repeatedly takes the journal that adds the most entry types, event reasons and non-empty tables. It prints what it omits.
  The simulator sends no note, so a generator does.
- We expected a bare `Engine` to record what a replica computes. It does not: a new group starts with the frozen engine and converts its state, and the
  digests of all 22 trial files differed. The recorder now uses `VersionedEngine`.
- One journal compressed to 1.8 MB, because 311 query results had 19 MB of fields. A result is now cut after 3,000 characters.
- `check-upgrade` recorded clusters only as a step of an upgrade, which needs a later build. Recording now has its own entry point.

### A recording that was wrong

One of three recordings, on JDK 17.0.15 with ParallelGC, had zeros for the instructions of all 88 such venue requests of one file. Its entries, events
and snapshots equalled the previous recording's. The tests' `RequestFrames.encodeRequest` only copies such a request through two new arrays.

| Experiment | Result |
|---|---|
| 110 million calls of that path, and 21 replays of nine journals, in new JVMs | No wrong request |
| Replays in the recorder's JVM, after its simulator runs | In 3 of 4 JVMs, 612 entries of each replay had wrong lines through `Transcript`. |
| In one such JVM, the same methods from another caller, with new and with reused arrays | Correct |
| The recorder with `dontinline` for `encodeRequest` | No wrong line in 2 of 2 JVMs |

So we attribute it to C2's code for `Transcript`, but have not identified the compiler's fault. The gateway calls the same copying methods on long-lived arrays,
and has shown no such result. The tests run with C1. The recorder now has that option, and `record-version` replays what it has recorded.
