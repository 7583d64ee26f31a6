# A slow resend was requested again each second

**Found by:** a scripted venue that starts each resend after 4 s.

**Symptom:** The venue resent a gap of 10,000 messages four times.

**Cause:** The timer repeated the request after any second without progress.

**Fix:** A resend has [5 s to start](../fix-resend-requests.md). A repetition covers a quarter of the range, and doubles the timeout.

**Cost:** A request that the venue drops for no visible reason is repeated after 5 s instead of one. **Test:** `ResendRequestTest.unansweredRequestIsRepeatedAtGrowingIntervals`.
