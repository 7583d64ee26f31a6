# A window of gap fills stalled a throttled session

**Found by:** independent testing of the FIX session layer.

**Symptom:** After a cancel-all, no request was sent for up to 794 ms.

**Cause:** No report confirms a gap fill, so the window stayed full until the timer's TestRequest.

**Fix:** A gap fill in a full window is followed by a TestRequest.

**Cost:** One message. Needs version 4.

**Test:** `SessionAvailabilityTest.windowOfGapFillsIsConfirmedWithoutATimer`.
