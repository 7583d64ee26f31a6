# Rings for requests, slots and identities

## Problem

A FIX request cost 19 hash lookups, inserts and deletes, against 3.6 for the simulated protocol. Most keys were consecutive numbers: a session's request number, and its outbound MsgSeqNum.

## Requests and slots

| Option | Result |
|---|---|
| A flat ring for each session | Not built. One request that is never answered pins the ring's tail, and hundreds of sessions would each need the largest window. |
| Pages of 16 consecutive numbers (`PagedTable`) | Chosen. Only a page is allocated and hashed, and a small cache finds the latest pages. A request that stays unanswered keeps 16 rows. |

A request's row links to its sent request, so no search by number remains. `SentRequestTable` had held four kinds of rows. The three rare ones now have tables of their own
(`FillAdjustmentTable`, `AbsentOrderTable`, `DeferredEndTable`), which the usual path skips while they are empty.

## Identities

The state machine remembers the order of the last 131,072 cancel and replace IDs, for a bust that reopens an order. Each request inserted one row in a hash table and deleted another, although a search is rare.

| Option | Result |
|---|---|
| Record no identities | Not built. A bust under a cancel's ID could no longer be matched to its order. |
| A ring, searched linearly | Not built. A burst of busts would scan 131,072 rows each. |
| A ring whose index catches up at the next search (`LazyRingIndex`) | Chosen. An append writes one sequential row. The first search after a quiet period indexes at most one ring. |

The index is derived, so it is in neither the digest nor a snapshot.

## Result

Together the two changes took the FIX microbenchmark from 1,331 to 1,656 ns an event to 798 to 1,081 ([the table](fix-report-runs.md#what-each-step-gained)). They were not measured apart.

The estimate of the heap for the default capacities is now within 2 MiB of the default heap, so the next table needs a saving elsewhere or a larger default.
