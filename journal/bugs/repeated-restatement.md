# A repeated restatement released exposure

**Found by:** independent testing of the FIX connector.

**Symptom:** A restatement to 50, repeated with PossResend after a replace to 200, let 350 work against a limit of 200.

**Cause:** Neither the flag nor the version of the order was checked.

**Fix:** A flagged restatement is ignored, and an unflagged one of a superseded version cancels the order instead of lowering it.

**Cost:** If the flagged copy is the only one, the order keeps its higher reservation until it ends.

**Test:** `OrderStateCheckTest.repeatedRestatementReleasesNothing`.
