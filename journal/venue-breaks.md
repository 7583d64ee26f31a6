# Venue breaks and dead venues

## Problem

`clear-breaks` only cleared a flag. A venue that had lost its ledger numbered its reports from 1 again, so the state machine took them
for duplicates: 100 of 100 fills were dropped, and so was the answer that closes the day. One break stopped the whole group, and one
dead venue kept every venue from the next day.

## Finding what the venue lost

| Option | Result |
|---|---|
| Compare the last sequences at logon, as before | Misses a lost tail once the venue has made as many new reports. Its resting orders fill without a gateway, so that needs no further fault. |
| A checksum of all reports | Detects that case, but not where the histories part, so the new fills cannot be told from the booked ones. It also costs work per report. |
| Deduplicate by execution ID | The IDs are lost and reused with the ledger, and the state machine would have to keep the day's set. |
| The venue's logon rows as markers | Ambiguous if the gateway's last logon is itself lost. |
| A ledger row for each start, with a rising incarnation | Chosen. Rows are lost only between two starts, so the first start after the journaled one marks the exact sequence. No cost per report. |

The first four were rejected by reasoning. The incarnation is the wall-clock time of the start, because a counter would be lost with
the ledger. The clock matters only if the journaled start is lost too.

## Ending a break

| Option | Result |
|---|---|
| Adopt the venue's numbers and continue | Orders that only one side has stay reserved forever, or trade unreserved. |
| Download the venue's open orders and merge | Keeps resting orders, but needs a rule for each difference in ID, quantity and pending replace, and a mass status that FIX 4.2 lacks. |
| Reset: fence, cancel all, replay, then end the journal's orders | Chosen. Both sides agree on the empty set, whatever either has lost. The state machine sees one neutral entry. The cost is the session's resting orders. |

A day close resets a broken session too, but leaves the break: the operator has not yet compared positions.

## A dead venue

Keeping its order rows fails, because their key (strategy, client order ID) is used again on the next day, and a day in the key would
widen every lookup. So `session detach` sums their reservations by position and side, and deletes the rows. The same reset releases the
sums when the venue answers. The orders get no `CANCELED`: at the detach it would be a guess, and on the next day a released client
would apply it to the new order with that ID. They now get it [at the reset, with a negated ID](bugs/detached-order-without-final-event.md).

## Session addresses

Connections were built once from the local file, so an added session never sent, and exchanged sessions sent to each other's venues.
They now follow the journal, which has the address. Making that address the only one would have broken hosts that reach a venue through
their own proxy, as the gateways of `bench` do, so a local address holds until `config apply` changes the journaled one. A session ID
cannot change its venue: the numbers on both sides belong to the pair, and a new ID costs nothing.
