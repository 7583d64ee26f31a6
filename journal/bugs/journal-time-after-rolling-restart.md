# After a rolling restart of a quiet group, the first order got `RATE_LIMIT`

**Found by:** independent testing of restarts.

**Symptom:** The account's orders of 22 s before still counted.

**Cause:** A restarted standby that had appended nothing did not know how old the last entry was, so the idle period was lost at its
takeover.

**Fix:** It takes journal time from its primary's heartbeats until it appends an entry.

**Rejected:** Crediting a whole group's outage by the wall clock: a clock jump would then admit more than the rate limit.

**Cost:** None. [An outage of all three processes](rate-window-outlasts-outage.md) has its own fix.

**Test:** `CommitTest.journalTimeFollowsElapsedTimeAcrossARollingRestart`.
