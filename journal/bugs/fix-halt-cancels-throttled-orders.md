# A halt canceled the orders whose replaces waited for a throttle

**Found by:** independent testing of the FIX session layer.

**Symptom:** 30 and 34 of 40 working orders were canceled.

**Cause:** Requests get their numbers ahead of the throttle, and every gap-filled replace canceled its order, because a deposed primary might deliver it.

**Fix:** A slot above the connection's Logon, and outside any resend, can have been written only by that connection, and only once. Its gap fill therefore proves the replace unsent, which is then rejected alone.

**Rejected:** Numbering fewer requests ahead, which only narrows the race and needs an entry for each step of the throttle.

**Cost:** None. Needs version 4.

**Test:** `SessionAvailabilityTest.haltRejectsAnUnwrittenReplaceAndKeepsItsOrder` and `haltKeepsTheExposureOfAReplaceThatMayHaveBeenWritten`.
