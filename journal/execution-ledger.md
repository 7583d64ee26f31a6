# The ledger of executions

## Problem

Executions came from one channel, the order session, into a table of the last 131,072. Beyond that table, the primary read the strategy's events
from the order's ack to the end of the day, for one execution at a time: 100 busts after 2,000,000 requests took over 20 s. An execution that the session
never delivered could be found by `reconcile`, and not booked.

## Where the records are

A day can have hundreds of millions of fills, so the state machine cannot hold them.

| Option | Assessment |
|---|---|
| The whole day in the engine | 300 million fills would take 28 GB at the table's 96 bytes for each, in every replica and snapshot. Not built. |
| Ledger files of their own | A second store, with its own snapshots, transfers, checksums and retention, for data that the event store already has. Not built. |
| An index of the events by ExecID | It finds the execution, but not the order's current ID or the sum of its fills. Some venues restart their IDs in every order. Not built. |
| An index of the events by the order's first ID | Chosen. The stored `FILLED` and `BUSTED` events are the records, and the engine's table is a cache of the latest. |

An execution is identified by its order (trading day, strategy, first ID) and its execution ID. The order determines the venue and the side, so IDs that restart
daily or in each order, and one ID for both sides of a trade, need no rule. A text ExecID is a 62-bit hash, which only has to differ within one order.

The entries share the secondary index of the client order IDs, so they take no heap, and 16 bytes of disk each. That index is now kept for the previous day too.
The engine appends one record to the event stage's queue for each execution, because the event has the order's current ID and no spare word for its first.
A replace is indexed only after a fill, so a request without a fill costs one test of a flag in `confirmReplace`. The price: if an order was replaced before
any fill, and has been forgotten, its late fill's event has the ID that the report names instead of the last one.

**A trap.** The memtable used linear probing, so the n-th fill of one order probed n slots: 8.6 billion probes for an order of 131,072 fills, on the event stage. Equal hashes
now form a list, whose links use the spare bits of the sequence.

The results of 32 lookups share one commit. A result can then lack the bookings of the earlier ones, which the cache has and which take precedence.

Events of version 4 have no entries, and are scanned as before. The conversion records the last such journal index. That code can go once no stored day can be from version 4.

| 100 busts after 140,000 fills and 2,000,000 requests | Until all are booked |
|---|---|
| Release 0.4.0 | 22.8 s, 28.8 s |
| With the index and the batches, at a load average of 40 on 32 cores | 42 ms |

A lookup reads each page with an execution of its order, so its cost grows with that order's fills and with nothing else.

**A mistake that landed.** The lookup confirmed an indexed event by comparing its order key with the ack's, which also has the time in force and so was never equal. The unit test
had built its ack with the wrong function. The simulator found it within 30 seeds once imports made lookups common; no seed reaches 131,072 executions. Release 0.4.0 had the same
comparison, so its search never saw a bust of the next day.

**A wrong check.** `REPORT_ORDER` required ledger order of imported executions too, and failed in 20 of 600 simulated runs with imports. An import books rows in any order,
and ahead of its session's unread reports. The checker now exempts exactly the imported events, and only in a run that imports. Every other report must keep its order.

## One booking for sessions and imports

`engine/ledger` has the records and the booking, and names no protocol. A session's layer identifies the order and recognizes its own protocol's repetitions, as FIX does by CumQty and PossResend.
`ReportedExecutions` then resolves busts and corrections by ID. It and `ImportBooking` both end in `ExecutionLedger.bookExecution`.

The simulated protocol bypasses the ledger, against the first plan. Its report numbers already deliver each execution once, and its venues have no ClOrdIDs for a statement to name, so a row
and an index entry for each fill would never be read.

There are two races, and each has its own mechanism and mutation.

| Race | Options | Chosen |
|---|---|---|
| The session reports an execution that an import has booked. The report looks new, so nothing triggers a lookup. | A flag in the cache, which is evicted; a lookup for every fill of an order with an import; a table that does not evict | `ImportedExecutionTable`, with only what imports have booked first. It keeps 32,768 rows for as long as the event history has their day, and refuses more. With 131,072, capacities that fitted the default heap no longer did. |
| The session books an execution between an import's lookup and its result. | Consult the cache, which is keyed by session, and no record has an ended order's session; discard the result | Each booking renumbers the pending lookups that it can change, at most 256, and the primary repeats those. |

So every row of an import is looked up, and the import never reads the cache. The command first runs all rows dry, which lets bad input change nothing, and then sends only the new ones.

What a statement does not say is not inferred:

- It shows a correction as a bust and an unrelated fill. Counting that fill toward a working order would release quantity that the venue still works. So a fill of a working order is booked only if
  the order has no bust and no unanswered request.
- It does not say what a bust leaves of its order. An imported bust changes the position, and [reserves its quantity](unsettled-exposure.md#after-a-bust) while the order works. The session's later report still counts toward the order, and gets every check of its LeavesQty.
- A row without a ClOrdID has no strategy and no date, and is rejected.

A fill that was recovered from CumQty, without an ID, is busted and replaced by the statement's. If several had different prices, the lowest is released.
[What it is valued at, and when it counts](bugs/inferred-fills-after-reset.md), was wrong at first.

A statement of 40,820 booked rows took 7.1, 4.8 and 4.5 s, of which 0.7 s is the command's start. The whole cluster had three CPUs, at a load average of 131 on 32 cores. Each row costs two
journal entries, and a chunk of 256 rows at least three commits in sequence. A day of 300 million fills would take hours, so give such an import only the rows that `reconcile` lists.

| Check | What it found |
|---|---|
| The property test | A key collision: `combineHash(executionId + c, orderId)` adds its arguments, so execution 1 of order 2 was execution 2 of order 1. |
| The same, with evictions and repeated reports, in 21 of 3,000 seeds and then 2 of 6,000 | A repeated fill, and then a repeated correction, gave an imported fill a new row in the cache without its later bust. A repetition of that bust was booked. |
| The simulator, in 1 of 300 runs with imports | A bust under a gateway's cancel of a rejected replace had that replace's ID. No import was involved: the run only has more busts. |
| The simulator's `REPORT_ORDER` | An imported execution precedes earlier reports of its session. That is intended, so a run omits this check after such an import. A checker that knew the imported rows could keep it for the others. |
| Files as spreadsheets save them | `1000000000001.0` was a new execution ID, and only the check for an overfill stopped it. It is now rejected. An ID that has lost its leading zeros still depends on that check. |

The live engine has grown by the import. [Cutoffs](position-cutoffs.md) have since replaced the positions in doubt. The fills without an ID and the [detached orders](unsettled-exposure.md#why-a-detach-still-deletes-its-orders) remain.

## Wrong answers that independent tests found

Seven scripts against real processes gave wrong positions or reservations. They had four causes.

**A held execution was overtaken by its own order.** A correction's LeavesQty included a fill that still awaited its lookup, so both released it, and a limit of 100 admitted 110.

| Option | Assessment |
|---|---|
| Hold the whole session behind a held execution | One late bust would put every fill through the queue, which never drains at the peak. Not built. |
| Hold every report of the order | An answer that waits looks like an unanswered request to the slots' timers. Not built. |
| Hold the order's later executions; let its other reports release nothing that a held fill will | Chosen. `HeldOrderTable` has each order's count and held quantity. An execution that only waited needs no lookup of its own. |

Booking those followers in the entry of the first result was wrong at first, in 4 of 24,000 seeds: the history reads a bust and a fill in one entry as a correction, so a repeated bust reversed another trade.
An entry now ends after a bust. A restore under random trading then showed one more overtaking report: a cancel's reject with the status Filled ended the order, and reserved its held fill as unknown.

**The history could not link an imported correction.** Its two parts are in different entries. The link is now in `ImportedExecutionTable`, which does not evict, and so is each later version of that trade.
Passing the links to the lookup would have needed an index by order, which is unknown before the lookup.

**A recovered quantity was treated as a fill with real terms.** The session's bust or correction of an unknown ID was booked under that ID, with a guessed quantity and price, which the statement then contradicted for ever.
Now an event has an execution's ID only once a source has stated that fill. Until then, only the provisional quantity changes. Even a bust's own terms are a guess: a venue that names a trade by its first ID sends those of its last correction.

Every fill of the gap releases as much of the provisional quantity as it can, less what its bust has released. The gap's fills and raising corrections sum to at least that quantity, whether or not CumQty follows busts, so it reaches zero in any order.
`ProvisionalFillPropertyTest` checks events, position and notional over random resends, partial imports, lookups and evictions. It also found that a late fill of an ended order whose row still awaited an answer was in no sum, so its repetition needed no lookup.

**Reports that an operator had requested again looked new.** They have PossDupFlag, as every resend has, and a lookup for each resent fill would slow every takeover. So only those below the number that `set-numbers` has lowered get PossResend.

A restore made no lookups, and so dropped the correction of an evicted fill. It now looks up what a bust or a correction names, and its confirmation waits for the results, and for the operator if a correction stays unbooked.

For IDs that a spreadsheet has changed, the first idea was to reject a new row if its order has an equal fill that the file does not name. `reconcile --write-missing` writes exactly such files, and equal fills are common.
The lookup compares the IDs instead. Sequential IDs of 16 digits look rounded one time in ten, so any unrounded ID in the file ends that suspicion.

**Limits.** If an order's provisional fills had different prices, the lowest is released, so the filled notional can stay too high. A resent correction is refused with a break, and left to an import, in two cases: its ExecRefID has
been corrected already, so it may be the earlier of the two; or it raises an evicted fill of an order with provisional quantity, because the lookup's entry has only one price.
A skipped bust that is resent with LeavesQty after its order has ended is a venue break too, because it may have reopened the order.

## What the next sources need

| Source | Has already | Needs |
|---|---|---|
| OUCH | A bust without quantity or price: `ReportedExecutions.bookBust` takes them from the record. One match number for both sides: the key has the order. | A bust names only its order and match number, so the layer must map the UserRefNum of an ended order to its first ID. Move `HeldExecutions` into the ledger, which needs `OrderIdentityTable` behind an interface. |
| A drop-copy session | It is a second source like an import, so it can feed `ImportRowTable`. | It would often be first, which would fill `ImportedExecutionTable`: delete a row when the order session has reported it. A rejected fill of a working order must wait instead, and its ExecRefID can tell a correction. A lookup for every row is too slow at the peak, so check the cache of a live order first. |
