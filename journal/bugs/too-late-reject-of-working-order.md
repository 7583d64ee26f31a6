# "Too late to cancel" ended orders that the venue still worked

**Found by:** independent testing of the FIX connector.

**Symptom:** A resync or `day close` reported `CANCELED` for a working order, a kill never repeated its cancel, and a slow replace was
rejected and then took effect: 300 worked against a limit of 200.

**Cause:** CxlRejReason 0 counted as proof, and OrdStatus was not read.

**Fix:** `CancelRejects` treats a reject with an open status as a refusal, and "too late" with the status Rejected too, except at a resync's
second reject. `DetachedOrders` follows the same rule. A request that the venue has reported as pending no longer times out, except a replace with a cancel behind it.

**Cost:** A venue that ends orders silently and answers "too late" with the status Rejected delays `day close` until a resync or a detach.

**Test:** `PersistentCancelTest.tooLateWithoutAFinalStatusEndsNeitherTheCancelNorTheOrder`,
`replaceThatOutlastsItsTimeoutKeepsItsExposureAndIsCanceled`.
