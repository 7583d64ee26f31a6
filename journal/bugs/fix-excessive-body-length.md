# A BodyLength far too high looked like silence

**Found by:** independent testing of the FIX connector, by reading.

**Symptom:** The connection ended for silence, and the message was not journaled as garbled. If every resend had the same BodyLength, its number was never skipped.

**Cause:** The decoder waited for the rest of the body, and took every later message for a part of it.

**Fix:** When silence or the venue ends a connection, an incomplete body that already has a CheckSum field is garbled input. A message that the network has truncated has none.
The field alone decides nothing earlier, because raw data with a user-defined tag can contain it.

**Cost:** Each of the three connections before the skip lasts one silence timeout.

**Test:** `FixAdapterTest.bodyLengthThatIsFarTooHighIsJournaledAsGarbled`, and `LongMessageDecodingTest.truncatedMessageIsNotGarbled` for the opposite case.
