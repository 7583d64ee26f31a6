# Waiting orders stayed with a spare that had failed

**Found by:** independent testing of the FIX connector, by reading.

**Symptom:** Orders that waited for a slot of a throttled spare were not sent after the spare had lost its connection and the main session had returned.

**Cause:** Orders moved in only one direction.

**Fix:** They return while only the main session is open. An order with a slot stays, because the venue may have it.

**Cost:** None measured. Needs version 4.

**Test:** `FailedLogonTest.waitingOrdersReturnFromAFailedSpare`.
