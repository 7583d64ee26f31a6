# A repeated Pending Cancel delayed a refused cancel

**Found by:** independent testing of the FIX connector.

**Symptom:** A venue reported a cancel-all's cancel as pending, refused it, and repeated the first report with PossResend. The order worked for 29 s until the next cancel.

**Cause:** Every Pending Cancel postponed the repetition, even after the cancel's answer.

**Fix:** One with PossResend, or after the reject of the cancel's last slot, postpones nothing.

**Cost:** If such a report is the first of a cancel that is really pending, the venue gets a further cancel.

**Test:** `RepeatedPendingCancelTest`.
