# A venue that requires OrderID could not cancel

**Found by:** comparing the adapter with venues' rules.

**Symptom:** The venue rejected each cancel for its missing tag 37. `kill` failed, and the order worked on.

**Cause:** The state machine passed the OrderID to events, and did not keep it.

**Fix:** With `send_order_id`, `VenueOrderIds` keeps it in a replicated table of its own, also for detached orders. A cancel or replace whose order is unanswered waits for
that answer, or for the Heartbeat that shows that none has come, and then has `37=NONE`.

| Rejected | Why |
|---|---|
| A map in the adapter | The next primary would lack it |
| A column of the order | 64 bytes for every order of every venue |
| Sending the tag whenever it is known | The same memory, and a venue may reject a tag that it does not list |

**Cost:** About 100 bytes for each open order of such a session, and a round trip for the requests behind an early cancel. Other sessions test one flag.

**Remaining:** An order that was accepted before the setting, and has had no report since, has no known OrderID.

**Test:** `VenueOrderIdTest`. The simulator's venue checks the tag in a sixth of the FIX seeds.
