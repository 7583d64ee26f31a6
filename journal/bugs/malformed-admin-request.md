# One malformed admin request stopped the primary

**Found by:** independent testing of keys and bad input.

**Symptom:** A file that was not Base64, or a capacity of 2^31 - 1, stopped the admin thread. The retry stopped the next primary.

**Cause:** Checks ran before the validation, and nothing caught a request's exception.

**Fix:** A session turns an exception into a refusal, or into an unknown outcome if a later step raised it. No request's field is converted
on the sequencer's thread. The message `null` is refused, and unsent queries end with their epoch.

**Cost:** None.

**Test:** `MalformedAdminRequestTest`.
