# A frozen primary stopped its FIX sessions for 3 to 5 s

**Found by:** a review of the documents against the brief.

**Symptom:** With default settings, the venue kept the frozen process's logon until its heartbeat timeout. The optional watchdog could kill one overloaded primary after another.

**Cause:** Only the process's exit closes its sockets, and the watchdog could not tell a freeze from a lack of CPU time.

**Fix:** It is on by default for a group with a FIX session and disk durability, and counts only the ticks in which `/proc` shows no runnable thread. Any watchdog acts only if the primary
saw both standbys within its last second. `tools/promise-check --fix-defaults` exempts no freeze; without that option, it still tests a primary that resumes.

**Rejected:** Asking the peers for a higher epoch, which needs TLS and so a second JVM.

**Proof that a frozen host takes longer:** A venue permits one logon for each CompID, and ends it only at a FIN or RST, a Logout, or its timeout. A frozen or lost host sends none of the first two, and
the shortest HeartBtInt is 1 s, whose timeout exceeds 2 s. Until then the venue refuses every other host, and only that session can cancel its orders. A spare session takes new orders meanwhile.
At a venue whose mass cancel covers the firm, it also carries a kill. At a HeartBtInt of 30 s, that took 0.9 s, and the old session's reports 72 s.

**Cost:** A frozen primary needs a restart instead of resuming. The wait was not measured at 200,000 requests/s.

**Test:** `WatchdogTest` and `FixDefaultsClusterTest`. `FixScenarioTest.sessionResumesWithinOneSecondOfAHostsFreeze` is expected to fail.
