# A stalled disk was reported as healthy

**Found by:** independent testing of storage, and of monitoring.

**Symptom:** `status`, `preflight` and `/readyz` passed beside a standby that synced nothing. After the other standby's crash, `status`
still exited with 0.

**Cause:** A standby applies entries from memory, and being caught up did not depend on the health that handovers use. Nothing measured
commits.

**Fix:** A replica that has been unable to lead for a second is not caught up, and says why. A primary without a commit for a second reports
that, which is an outage. Stalled background threads and failing ports are alarms. Two metrics and two alerts cover them.

**Rejected:** A step-down of the primary without a syncing standby: it would drop the venue sessions at each slow write, and gain no commit.

**Cost:** A journal sync of over a second fails `/readyz` while it lasts.

**Test:** `StalledDiskTest`, `StageFaultsTest` and `GroupStatusTest.groupThatCommitsNothingIsNotTrading`.
