# A finished order's late fill released a detached order's exposure

**Found by:** a review of the code.

**Symptom:** The working notional fell to 0 while the detached order could still fill.

**Cause:** Every fill of a detached session released carried exposure.

**Fix:** On a FIX session, only a fill of a detached order does.

**Cost:** None.

**Test:** `DetachedOrderTrackingTest.lateFillOfAFinishedOrderReleasesNoDetachedOrder`.
