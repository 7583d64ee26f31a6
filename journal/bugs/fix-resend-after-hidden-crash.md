# A venue that crashed behind a proxy got an executed order again

**Found by:** a review of the fix for [a venue's crash](fix-venue-crash-break.md).

**Symptom:** The venue executed an order, crashed before it stored that number, and requested it again. The gateway resent the order with PossDupFlag.

**Cause:** Only a refused TCP connection counted as evidence of a crash, and a proxy refuses none. The resend also started before the gateway had read the venue's own resend, which held the order's answer.

**Fix:** A resend that includes an order or a replace of an earlier connection waits until the inbound gap has closed. An answer then turns its slot into a gap fill.
If the gap makes no progress for a second, the resend starts, and the first requested order is canceled instead. It is also canceled if the primary that lost the connection
then had a Logon unanswered, or no reply for a second. That covers a venue that has lost the answer too.

**Not fixed:** A venue that loses the number and the answer, and accepts the first Logon within a second, sends exactly what it would send after a connection reset that lost the order. So does one that
crashes together with the primary, compared with a takeover. A resend is wrong in one history, and a cancel loses an acked order in the other. No query can come first, because the venue processes nothing above its gap.
A gap fill, a query and then the order under a new number would serve both, but fencing rests on one number for each order.

**Cost:** With gaps on both sides, the two resends run in sequence instead of in parallel; the effect on a takeover's duration was not measured. An outage of a second can cancel one order that the venue never had. Needs version 4.

**Test:** `HiddenVenueCrashTest`, and `SequenceRecoveryTest.orderThatAVenueBehindAProxyMayHaveExecutedIsNotResent`.
