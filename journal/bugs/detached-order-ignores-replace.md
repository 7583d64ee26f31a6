# A detached order's final event ignored a late replace

**Found by:** independent testing of the FIX connector.

**Symptom:** The venue confirmed two replaces after the connection had ended, and the session was detached. An order that went from 100 to 200 and filled 150 got no final event.
One that went from 100 to 40 and filled 40 got `CANCELED` for 60. The positions were right.

**Cause:** The order's outcome kept the ID and the quantity from the detach, and no report changed them.

**Fix:** The detach keeps the terms of each unanswered replace, and its confirmation applies them to the outcome. If a FIX reset has discarded the confirmation,
a final report with the replace's ClOrdID and OrderQty does. On the order's own day the strategy gets `REPLACED`; on a later day the IDs may belong to other orders, so it gets only the final event.

**An incomplete first fix:** It ordered an order's versions by client order ID, so independent testing found that a replace with a lower ID was ignored. They are now ordered by request number.
A simulated venue's confirmation names only that number, so `DetachedReplaceTable` keeps the terms under it until the session's reset.

**Cost:** 24 bytes for each ID of a detached FIX order, 8 for each detached order, and a row for each unanswered replace at a simulated venue.

**Test:** `DetachedQuantityTest`.
