# Orders that must not be sent any more

## Problem

Deadlines were checked at admission and at reconciliation only. An order that then waited for a venue's throttle or for a full socket
traded late. Killed orders in that queue traded too, and so did every queued order after a direct cancel.

## Options

| Option | Result |
|---|---|
| Pause the session, commit the expiry, continue | Under sustained overload the next order expires during each commit, so nothing is sent. |
| Send the deadline to the venue | Also covers the kernel's buffers, but depends on the venue's clock and on a field that few venues have. |
| Omit the order, journal that, and continue at once | Chosen. |

The first two were rejected by reasoning. The entry precedes every report on a later request, so only a failover can lose it. The next
primary then sees the replay skip the number, which proves that the order never arrived, and journals the entry again.

The first version still sent an omitted order's cancel, for the venue to reject. The history checker refused that as
`UNAUTHORIZED_ARRIVAL`, so the sender now remembers its omissions until their entries are applied.

Frames that a full socket does not take are removed from the send buffer and checked again. Closing the connection instead would make a
cancel-on-disconnect venue cancel every order. Bytes that the kernel has taken cannot be recalled.

Of 50 orders with a 100 ms deadline at 100 requests/s, 10 now fill, the last 92 ms after its ack, and 40 are canceled (one run on a busy
machine). The simulator detects the mutation `omission-lost-at-failover` at seed 28, and `withheld-order-is-canceled` at seed 1.

## Direct cancel

Rejecting only the orders that were journaled before it would miss those that wait in the strategies while there is no quorum. So the
venue blocks the session and says so in a sequenced report, which the state machine turns into a kill of the venue. A logon that has
applied the report unblocks the session, so no further request type is needed.
