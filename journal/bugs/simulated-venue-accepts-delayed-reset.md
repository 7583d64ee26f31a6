# A random run had a delayed reset, which its checks do not expect

**Found by:** the seeded simulator: seed 53198 with `--venue-protocol fix`.

**Symptom:** A `VENUE_STATE_LOST` break, and then `FALSE_DENIAL`.

**Cause:** The break was true. The venue read a deposed primary's Logon with ResetSeqNumFlag 1.3 s late, and discarded four unread fills. That is [the delayed reset](fix-delayed-reset.md),
which the venue of the random runs is configured to refuse. It numbered the connections as it accepted them, and a blocked link had kept this one in the backlog, so it seemed to be the latest.

**Fix:** The simulated venue orders the connections by their connects. No check has changed, and neither has the gateway.

**Remaining:** A real venue accepts that Logon, and the session then needs `session resync`. This is now a known issue, with `FixScenarioTest.orderIsAckedAfterADelayedReset`.

**Test:** `FixScenarioTest.venueThatRefusesDelayedResetsRefusesOneFromItsBacklog`, which failed without the fix, and the seed in `OpenSeedsTest`.
