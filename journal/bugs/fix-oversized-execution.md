# An execution in a message above 128 KiB was not booked

**Found by:** independent testing of the FIX connector.

**Symptom:** An oversized bust was a venue break, and the position stayed wrong. So was a report with over 256 distinct tags.

**Cause:** The decoder parsed only a buffered body, into a fixed number of fields.

**Fix:** `BodyFilter` reduces such a body, while it arrives, to the first field of each tag that the decoders read. The result is decoded like any other message.

**Cost:** Up to 41 KiB of fields for each session that gets such a message. Other messages do not pass through the filter.

**Test:** `LongMessageDecodingTest.oversizedBustIsDecoded` and `fieldsAfterALongGroupRawDataOrManyTagsAreDecoded`.
