# The reject of a gap-filled replace waits for the report timeout

**Found by:** the seeded simulator: seed 53117 with `--layout per-account --venue-protocol fix`.

**Symptom:** After a handover, an acked replace got `REPLACE_REJECTED` after 2.1 s.

**Cause:** The venue canceled the order at the disconnection, and the successor gap-filled the replace. A gap-filled replace is rejected by the answer to the gateway's cancel of its order,
but an order that has ended gets no cancel. Only the report timeout remained.

**A failed attempt:** The Heartbeat that ends a recovery or a resend rejected such replaces. The seed passed, but 2 of 700 other FIX seeds (200624 and 200692) failed with `UNAUTHORIZED_ARRIVAL`:
a replace that was presumed lost had been resent, and the venue's answer followed its Heartbeat. An old socket can cause the same after a real gap fill, so the change was reverted.

**Not tried:** Canceling the ended order. That cancel's answer would follow any answer to the replace.

**Status:** Open. **Test:** `LostReplaceTest` has the expected failure, and the case that the attempt broke.
