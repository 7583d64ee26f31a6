# The fill of a cheap detached order released too much

**Found by:** independent testing of the core, as a lead.

**Symptom:** With buys at 20 and 30, the first one's fill left 250 reserved instead of 300.

**Cause:** A carried sum was released at its average price.

**Fix:** A fill releases at most its own value.

**Cost:** The difference stays reserved until the venue has answered.

**Test:** `DetachedOrderTrackingTest.fillOfACheapDetachedOrderReleasesNoMoreThanItsValue`.
