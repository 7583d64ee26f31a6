# A primary whose logons failed kept its role

**Found by:** independent testing of the FIX session layer, and of TLS.

**Symptom:** After a clock jump of 300 s, or with a truncated CA file, the session stayed down although both standbys could log on.

**Cause:** Only TCP counted as reaching a venue.

**Fix:** `LogonFailures` counts a venue as unreachable once logons have failed for longer than it keeps an old logon, while the day is open. The replica remembers that until
the session is up anywhere, so a venue that refuses all three moves the role twice.

A venue that may be closed [no longer causes a handover](../slow-primary.md#options) beside an open one.

**Rejected:** A memory that only expires: after a venue's outage, two standbys would count as unable to reach it for a long time.

**A failed attempt for a path that carries nothing:** A Logon without any answer for 0.9 s counted as a failure. `FixAdapterTest.pathThatCarriesNothingCausesAHandoverWithinOneSecond` and `FixScenarioTest` passed,
but `FixAdapterTest.venueThatStallsForTwoSecondsCausesNoHandover`, which was written for the attempt, failed: a stalled venue is as silent, and its kernel accepts a standby's probes too.
Every such stall would move the role twice, at the cost below, so the change was reverted.

**Cost:** The session is down for 11 s at the default heartbeat interval. Each handover cancels the resting orders at other venues with cancel-on-disconnect.

**Test:** `FixAdapterTest.replicaWhoseLogonsFailLosesTheVenueUntilTheOutageEnds`.
