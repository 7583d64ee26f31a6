# A primary whose logons failed kept its role

**Found by:** independent testing of the FIX session layer, and of TLS.

**Symptom:** After a clock jump of 300 s, or with a truncated CA file, the session stayed down although both standbys could log on.

**Cause:** Only TCP counted as reaching a venue.

**Fix:** `LogonFailures` counts a venue as unreachable once logons have failed for longer than it keeps an old logon, while the day is open. The replica remembers that until
the session is up anywhere, so a venue that refuses all three moves the role twice.

**Rejected:** A memory that only expires: after a venue's outage, two standbys would count as unable to reach it for a long time.

**Cost:** The session is down for 11 s at the default heartbeat interval. Each handover cancels the resting orders at other venues with cancel-on-disconnect.

**Test:** `FixAdapterTest.replicaWhoseLogonsFailLosesTheVenueUntilTheOutageEnds`.
