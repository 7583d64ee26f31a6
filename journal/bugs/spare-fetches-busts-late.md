# An idle spare fetched a bust up to a minute late

**Found by:** a review of the FIX session layer.

**Symptom:** For up to a minute after the bust of a spare's fill, orders were checked against the old position.

**Cause:** A spare logs out after its last order, and the venue reports a bust only to the session of its fill.

**Fix:** After an execution, the spare logs on 700 ms after each logout, and logs out as soon as its recovery is complete. That lasts while the day of the execution or the next trading day is open.
Staying logged on would be simpler, but a frozen host would then hold the spare too, which is the fault that it exists for.

**A failed first attempt:** With a fixed interval and a venue 25 ms away, independent testing found the spare logged on 11.7% of the time, and a host's freeze then blocked it.
The interval is now at least 100 times the last recovery's duration, so a distant venue's busts still take seconds: `StandbySessionTest.spareOfADistantVenueFetchesItsBustsWithinASecond` is expected to fail.

**Cost:** About one logon a second for those two days. A bust on a later day still takes up to a minute. Needs version 4.

**Test:** `StandbySessionTest.spareThatHasAFillFetchesItsBustsWithinASecond` and `StandbyBustPollTest`.
