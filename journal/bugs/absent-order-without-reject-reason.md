# An order that the venue lacked never ended

**Found by:** independent testing of the FIX connector.

**Symptom:** With OrdStatus Rejected and no CxlRejReason, the cancel repeated forever, and `day close` exited with 3.

**Cause:** Only the optional reason was read.

**Fix:** That status ends a never-reported order at its second reject, a report timeout later.

**Rejected:** Ending it at the first reject: some venues put Rejected in every cancel reject.

**Cost:** None.

**Test:** `PersistentCancelTest.unreportedOrderEndsAtTheSecondRejectWithoutAReason`.
