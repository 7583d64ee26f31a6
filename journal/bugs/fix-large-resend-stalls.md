# A large resend never completed

**Found by:** a QuickFIX/J venue that made 1,000,000 fills during an outage.

**Symptom:** After 120 s and about 70 Logons, as few as 82,034 fills were booked.

**Cause:** The whole gap was requested at once. The venue was silent while it read that range, which ended the connection, and each new one requested the rest again.

**Fix:** A [request](../fix-resend-requests.md) covers at most `max_resend_messages`.

**Cost:** One round trip for each 10,000 messages. **Test:** `ResendRequestTest.longGapIsRequestedInRanges`.
