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
| Release 0.4.0, in the stress review | 22.8 s, 28.8 s |
| With the index and the batches, at a load average of 40 on 32 cores | 42 ms |

A lookup reads each page with an execution of its order, so its cost grows with that order's fills and with nothing else.
