# The reject of a gap-filled replace waited for the report timeout

**Found by:** the seeded simulator: seed 53117 with `--layout per-account --venue-protocol fix`.

**Symptom:** After a handover, an acked replace got `REPLACE_REJECTED` after 2.1 s.

**Cause:** The venue canceled the order at the disconnection, and the successor gap-filled the replace. A gap-filled replace is rejected by the answer to the gateway's cancel of its order,
but an order that has ended gets no cancel. Only the report timeout remained.

**Fix:** The Heartbeat that ends a recovery or a resend rejects such replaces (`Rule.UNWRITTEN_REPLACE_REJECTION`). It proves that no old socket can deliver them any more, which the gap fill alone does not.

**Cost:** One scan of the session's unanswered requests at that Heartbeat. **Test:** `LostReplaceTest`, of which three cases failed without the fix, and the seed in `OpenSeedsTest`.
