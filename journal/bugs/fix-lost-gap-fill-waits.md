# An order whose gap fill was not journaled waited for the report timeout

**Found by:** a review of the FIX session layer.

**Symptom:** A primary gap-filled an order and failed before journaling that. If the cause was a halt that had since ended, or `possible_duplicates = "gap-fill"`, the order ended only after the report timeout of 2 s.

**Cause:** A recovery counted a request as gap-filled only if it would still be withheld, and the state machine did not know that setting.

**Fix:** The end of a halt marks the unanswered requests that it covered. With that setting, a control entry follows each connect, and a resend marks its requests. A marked request that a recovery leaves unanswered has its order canceled.

**Cost:** A slow venue's valid order is canceled if it stays unanswered through both a halt's end and a recovery. Needs version 4. **Test:** `LostGapFillTest`.
