# A venue's drop copy as a source of executions

## Problem

A sequence reset between two connections discards whatever the venue has reported meanwhile. A bust among those reports left the position wrong until an operator imported a statement.
A venue's drop-copy session has the same executions under other sequence numbers.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The session | A FIX session without a route, so numbers, gaps, takeovers and hours are those of any other | A draining pool member turns a single session into a pool, which changes self-trade prevention. |
| The booking | An [import](execution-ledger.md) that the session's timer starts, with its two races already solved | A third path into the ledger would need both mechanisms again. |
| Which source is first | The order session, for 2 s. A copy that the cache of executions has costs no lookup. | Booking on arrival sends about half of all fills through a lookup, and into a table of 32,768 rows for two days. |
| A full table of waiting copies | Disconnect, and request that number again | Dropping the copy loses the one execution that matters. |
| A drop copy whose ExecIDs differ from the session's | Batches are dry runs until one ID has matched | Trusting the configuration doubles every fill after 2 s. |
| A bust's quantity and price | Those of the booked fill, after following its corrections | The message's: they are optional, and may be those of a later correction. |
| A correction that the session has missed | An alarm | A bust and a fill, as in a statement. If the session has booked a later correction of the same trade, that would bust the wrong version. |

An operator's import and a batch share one table. Whichever finds the other's rows there repeats its own, which is safe because an import is idempotent.

## Limits

A reset still raises `RECONCILIATION_NEEDED`, because no message shows that the drop copy is complete. The bust of a corrected fill that has left the cache is taken for the correction's, and is not booked.
The cost at the peak is not measured: each execution is a second journal entry, and a search of the cache for each session of its venue.
