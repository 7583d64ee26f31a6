# A sequence reset discarded reports silently

**Found by:** a review of the code, and then independent testing of the FIX session layer.

**Symptom:** With the default `sequence_reset = "scheduled"`, a bust between the day's logout and the reset left a position of 100 instead of 0, with no alarm. `session resync` reported a filled order as canceled.

**Cause:** The venue deletes its message store at a reset. The alarm covered only the `logon` policy and detached sessions, and no report's CumQty was read.

**Proof that the bust cannot be recovered:** Take two histories that are equal up to the last message that the gateway has read, number N - 1. In one, the venue then stores a bust as N; in the
other, nothing. It resets in both. Its store is now empty and its next number is 1 in both, so every later session message is the same, and no ResendRequest can name the old N.
Any gateway therefore acts alike in both, and is wrong in one. Only information outside the session layer tells them apart: an order's state, or the venue's statement.

The application layer does not close that gap. These are the requests that concern a trade, in QuickFIX/J's dictionaries:

| Request | Why it cannot recover the bust |
|---|---|
| OrderStatusRequest, the only one in FIX 4.2; OrderMassStatusRequest in 4.4 | The answer has an order's sums, and no ExecID. Venues differ in whether a bust changes CumQty, and the gateway has to accept both kinds. At one that keeps it, or that forgets its orders at the reset, the answer is the same in both histories. |
| TradeCaptureReportRequest, RequestForPositions, ConfirmationRequest; all only in 4.4 | A venue may answer each with a BusinessMessageReject, which is the same in both histories. |

So no gateway books the bust at every conforming venue. A TradeCaptureReportRequest would at a 4.4 venue that serves it on the order session. It was not built: nothing in its answer says which session
a trade belongs to, so a venue that answers for the whole firm would have each group book the others' busts.

**Fix:** Every reset between two connections raises `RECONCILIATION_NEEDED`, and that of a scheduled reset names the first unread number. An open or detached order is canceled, and the excess
of the answer's CumQty, or the remainder at OrdStatus Filled, is booked as one fill.

**Not fixed:** Discarded busts and corrections, execution IDs and single prices. An answer without a quantity needs [a status request](cancel-answer-without-cumqty.md). A venue that later repeats a discarded fill has it booked twice, under the same alarm.

**Cost:** An alarm each day at a venue that resets between connections. Needs version 4.

**Test:** `SequenceRecoveryTest.scheduledResetBetweenConnectionsNamesTheFirstUnreadNumber`, `resyncBooksTheFillsThatItsResetHasDiscarded`, `resyncReportsAFilledOrderAsFilled` and
`detachedOrdersFillThatAResetHasDiscardedIsBooked`. `bustBetweenTheLogoutAndAScheduledResetIsBooked` is expected to fail.
