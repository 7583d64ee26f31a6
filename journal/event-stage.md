# Taking events off the state machine's thread

## Problem

The engine thread stored, hashed and encoded every event, and encoded snapshots. At 2,000,000 requests/s it has about 240 ns for
an entry and its event.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One broadcast ring, read by the store and by each strategy stage | Every strategy stage scans every record, and must also wait for the store's cursor: the retry filter releases an ID only once its outcome is stored. |
| A ring for each consumer | The state machine writes each event twice, and the same wait remains. |
| **One ring to an event stage, which stores an event and then encodes it** | Routing a record would cost as many stores as encoding its frame, so the strategy stages, which are busy with sockets, get frames. Events take one more hop; venue requests do not. |

The state machine appends to a private array, which is copied to the ring after each window. One entry can emit thousands of events,
so the array grows instead of failing.

- **One order.** Logons, image frames, day changes, role changes, digests and snapshot captures travel in the ring. The store is therefore
  captured at the engine's index, and an ended day is complete when a strategy stage learns of it.
- **The event stage never stops.** A full store stops the engine instead. Otherwise a step-down would wait behind a stalled disk.
- **A role change overtakes queued batches** on its way to the engine, for the same reason. No batch overtakes a message.
- **Reference data is still a published value.** As a message it could wait behind events, and an order for a confirmed new symbol would be denied.
- **Version 1 entries read the store.** For them the engine thread takes the stage's lock and drains the ring itself. Their hash stays
  in the engine's table, so replicas that load different version 1 snapshots have equal digests. The first attempt also hashed a
  replace's order ID, which version 1 did not; the golden journals caught it.
- **Snapshots.** The engine thread still copies each row, because only it may read the tables. The history thread encodes the copies.

## The event store

`EventRateBenchmark`, a paced program that `EventStoreBenchmark` and `bench` have since replaced, on eight cores of an overloaded machine, one run of each, so the times are no speed claims. The ranges cover the last
two thirds of a run. Both formats held the offered rate there.

| | Before | Now |
|---|---|---|
| Increasing IDs, 4,200,000 events/s, 3 s: ns per append (a copy takes 6 to 8) | 29 to 33 | 34 to 43 |
| Bytes written per request | 22.4 | 19.1 |
| Random IDs, 1,000,000 requests/s, 15% retries of any age, 9 s: ns per append | 133 to 138 | 123 to 156 |
| Bytes written per new request | 50.8 | 43.3 |
| Page reads per retry | 1.6 to 2.2 | 1.4 to 1.7 |
| CPU time per retry, µs | 10.9 to 13.4 | 9.2 to 10.8 |

An event omits an unchanged time, and a report names a recent ID by its low byte. A filter block's check word carries the position of
its first entry, and inner pages are searched without a copy. These were not measured apart.

**Wrong guess: the store needs a redesign for these rates.** It held them once it had a thread of its own.

## Two cores per gateway

`bench --rate 200000 --duration 5` on an idle 32-vCPU machine, each gateway pinned to two vCPUs; one run each.

| Layout | p50 / p99 to the venue, ms | Primary's threads, % of a core |
|---|---|---|
| `single` | 3.0 / 111 | 98 |
| `single`, spinning, preallocated journal | 2.7 / 35 | |
| `split`, preallocated journal | 1.6 / 8.8 | strategy I/O 83, the rest 58 |

None reaches a p99 of 2 ms. Strategy I/O for 60 connections takes most of one core. On an earlier build without preallocation, `split` had
the better p50 but the worse p99 (95 against 32 ms), so the default is unchanged.

## Collections

Four clusters at once on that machine, JDK 25, with about 800 scrapes per gateway in under a minute.

| Collector | Pauses after the gateway opened |
|---|---|
| G1, default options | None |
| G1, `-Xmn64m -XX:MaxTenuringThreshold=1` | 15.2 and 8.9 ms |
| The same with four threads | 6.6 and 4.4 ms |
| Shenandoah | None. Its last three cycles before that paused for at most 1.2 ms. |

**Wrong guess: a small young generation gives pauses under 2 ms.** It only makes them frequent. The options are unchanged, so the
gateway relies on allocating little. Shenandoah's cost to the state machine was not measured.

That is not enough. In 30 minutes at 2,000 requests/s with a scrape every 5 s, on JDK 17 and an overloaded machine, each gateway had one
young collection after its start: 11.6, 13.7 and 26.8 ms, after 21 to 29 minutes. It had no other safepoint.

Shenandoah against G1 on an idle machine with JDK 25, alternately. The first pair had 260 and 840 ms/s of steal, the others at most 50:

| Collector | 200,000 requests/s from 60 processes: p50 / p99 / p99.9, µs | Violations in 6 s at 1,300,000 requests/s, which is past capacity |
|---|---|---|
| G1 | 752 / 2,712 / 5,219; 681 / 1,526 / 3,946; 691 / 1,806 / 12,000 | 29,273; 23,261; 9,882 |
| Shenandoah | 952 / 4,387 / 7,277; 700 / 1,477 / 3,677; 687 / 1,454 / 3,830 | 78,277; 37,010; 44,029 |

Its barriers cost nothing visible at the peak, and a little capacity. Oracle's JDK does not include it, so G1 stays the default, and
`conf/gateway.jvm.options` has the switch.

## Applying before the commit

The commit "Try applying entries before their commit" applies sealed batches on the primary and holds only the venue requests. It was
measured before it was ported to `CommitQueue`. Alternating runs of `bench --rate 200000 --duration 4` on the 32-vCPU machine, with 220 to
610 ms/s of steal:

| To the venue, µs | After the commit | Before the commit |
|---|---|---|
| p50 | 400, 388 | 382, 382 |
| p90 | 606, 580 | 538, 546 |
| p99 | 1,733, 1,682 | 1,134, 1,371 |

The p99 gain is large but weakly supported: two noisy runs each, and the experiment sends its acks early, which changes the strategy
threads' load. In a quiet run, an earlier build had a p99 of 686 µs without it. A safe version must also hold events, session state,
allocation messages, queries, digests and snapshots, and reload a deposed primary. The next commit reverts the experiment. Repeat
it on a quiet host, with events held, before building that.

Stage timestamps on a quiet host later bounded the gain instead. With 60 processes, a request spends a mean of 19 µs in the engine's queue and 6 µs
being applied, of about 700. Only those 25 µs can overlap the sync, so the safe version was not built.

In one 8 s run each, p99 during snapshots was 1.21 times the steady p99 (826 and 681 µs) with encoding on the engine thread, and 1.03
times (1,798 and 1,739 µs) on the history thread. The second run had 540 ms/s of steal, which can hide the difference.
