# SESSION_DOWN and SESSION_UP did not bracket an outage

**Found by:** independent testing of the FIX session layer, and of clients' records.

**Symptom:** With a spare, events were doubled or missing. A day that opened during an outage had no `SESSION_DOWN`.

**Cause:** Each transition of each session published an event, with no record of what the strategies had been told.

**Fix:** The routed session records the last event, and one is published only when admission changes. A new day starts as up.

**Cost:** None. Needs version 4.

**Test:** `SessionAvailabilityTest.eventsAlternateWhileTheSpareComesAndGoes`, `breakOfADivertedSessionIsAnnounced` and `outageThatOutlastsADayIsAnnouncedAgain`.
