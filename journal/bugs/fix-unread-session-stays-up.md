# A venue that only wrote counted as reading

**Found by:** a scripted venue that stops reading one socket, and still reports fills on it.

**Symptom:** Orders were acked and arrived up to 15 s late. `status` showed no problem.

**Cause:** [Any inbound message](silent-fix-venue-acks-orders.md) ended the wait for an answer.

**Fix:** `ReadMonitor` accepts only a message that answers something: an acceptance, a reject, a confirmed cancel or replace, a resend, or a Heartbeat with a TestReqID.
A TestRequest starts the wait too. After two heartbeat intervals and 10 s without an answer, the adapter reconnects, because cancels cannot reach the venue otherwise.

**Cost:** A venue whose first answer to an order is its fill gets a TestRequest up to 0.4 s later.

**Test:** `LivenessTest.venueThatOnlyWritesIsDownUntilItAnswers`, `venueThatOnlyWritesGetsANewConnection`.
