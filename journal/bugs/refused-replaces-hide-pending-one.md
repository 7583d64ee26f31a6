# Two refused replaces hid a pending one

**Found by:** independent testing of the FIX connector, under random load.

**Symptom:** A larger replace was pending, the venue refused two further ones, and the order filled. A cancel was refused as too late, and the pending replace got `REPLACE_REJECTED`.
The venue then confirmed it, and the position reached 190 at a limit of 100.

**Cause:** An order's unanswered replaces form a list from the latest. Removing one from its middle broke the list, so the cancel named the confirmed ID, and its reject counted as the end of every version.

**Fix:** The removal links the next replace to the previous one.

**Cost:** One lookup for the answer of a replace that another has followed, and a walk of the list if an earlier one is unanswered. Needs version 4.

**Test:** `RefusedReplaceChainTest`.
