# After an outage of all replicas, the first order got `RATE_LIMIT`

**Found by.** Independent testing of restarts.

**Symptom.** All three processes were down for 10 s. The account's orders from before then still counted.

**Cause.** No process knew the age of the last entry, so journal time advanced by 1 ns.

**Fix.** The sync marker, which lasts for one boot as the monotonic clock does, has the time of the last append. The new primary counts the time since then, up to
1.1 s. Without that record, it counts the time since it opened its journal. Both are lower bounds, so journal time never runs faster than real time.

**Rejected.** The wall clock: a jump would admit more than the limit. Counting the whole outage: it would expire timeouts during which no peer could answer.

**Cost.** Two stores for each batch.

**What remains.** No monotonic clock spans a reboot. If all three hosts reboot, the old orders count until the primary's process has run for a second.

A real cluster whose sync markers were deleted acked its first order in 2 of 2 runs, on a loaded host.

**Attempt for the reboot.** A replica without a record of its last append ignored pre-vote grants for 1.1 s after opening its journal. The test of the reboot passed, as did the tests of
elections and recovery, and 60 seeds. It was not kept. It extends every such outage for all accounts, to spare those at their rate limit a denial. By reading, it also misses a replica that has copied
its last entries from a peer, and a waiting replica that ranks first holds up the other candidates. Limiting the wait to a cold start, and counting it from the last copied entry, could avoid those two; that is not built.

**Test.** `CommitTest.rateWindowOfOneSecondEndsDuringAnOutage` and `journalTimeCountsAnOutageUpToItsDurationAndItsBound`.
