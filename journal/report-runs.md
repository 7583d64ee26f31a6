# The venue stage and report runs

## Problem

The engine thread encoded every venue request and made the venue socket calls. Every report was a journal entry of its own: 38 bytes for an answer
and 110 for an execution, so reports were over half of all entries. The engine also knew one venue's frames, which left no room for FIX.

## Requests

| Option | Outcome |
|---|---|
| Emit a record where a request is queued, into one ring | Not built. A throttled venue would block the others, or its backlog would be stored twice. A takeover would need a second path for the requests in doubt. |
| Copy records from the tables into a small ring for each logon (chosen) | Standbys copy nothing, a backlog stays in the state machine, and a takeover only opens a ring at another number. |

A record can wait in the ring while its order is killed, so the engine stage checks the ring again after a kill, a break, or any request behind a throttle.
The rewrite exposed a fault: after a replace was withheld during a break, the cancel of its order was withheld too.

## Reports

| Format of an answer | Bytes | Outcome |
|---|---|---|
| One entry each | 38 | Replaced |
| Only the type, with an implicit request number | 1 | Not built. The adapter would have to remember every request to check its answer, and the journal would no longer say which order the venue named. |
| Type, strategy and order ID without leading zeros (chosen) | 5 to 12 | Needs no state to encode or decode |

A run's header takes 27 bytes, so a report that arrives alone saves almost nothing. The replication window counts a run as one entry, so the venue stage
limits unapplied reports itself.

## Takeover

`bench --rate 200000 --duration 12` with five `STALL_THEN_PAUSE` faults, on 32 vCPUs, with 59,000 to 60,200 requests in doubt each time. There was one run of each
build, and the ranges overlap. The stage and the runs took effect in one commit, so their gains are not separated.

| Build | Reconciliation in ms | Median |
|---|---|---|
| The parent of ff5f2d9 | 49, 72, 44, 86, 35 | 49 |
| ff5f2d9 | 45, 35, 38, 49, 33 | 38 |
