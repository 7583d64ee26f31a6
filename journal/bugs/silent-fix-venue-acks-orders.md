# A silent FIX connection kept acking orders

**Found by:** a review of the known issue of [a path that carries nothing](fix-logon-fails-only-on-primary.md).

**Symptom:** While an open connection delivered nothing, new orders were acked and waited. Denials began a second after the heartbeat timeout, which is 3 s by default.

**Cause:** Only the end of the connection made a session down.

**Fix:** If no input follows a written request, the adapter journals a `PROBE`, which sends a TestRequest. After a second, its timer entries are `SILENT_TIMER`, which keep the session down (`Rule.SILENT_VENUE_TIMEOUT`).
The adapter counts the ticks, because the state machine cannot tell a silent venue from a request that awaits its commit, or from the gateway's own pause.

Independent testing then found that a spare which was already logged on let the orders pass admission, and that they still went to the silent session. They now go to that spare
(`StandbySessionTest.openSpareTakesTheNewOrdersWhileItsMainSessionIsSilent`).

**Rejected:** Ending the connection after a second. Every stall of a venue would then cause its cancel-on-disconnect.

**Remaining:** The handover still takes 11 s, and the orders of the first 1.2 s wait for it. That is a known issue.

**Cost:** A venue's stall of over a second now denies orders instead of delaying them, up to 0.2 s beyond its end. A spare does not log on for them until the connection has ended.

**Test:** `SilentFixVenueScenarioTest`, which fails without the fix, and `SilentVenueTest`.
