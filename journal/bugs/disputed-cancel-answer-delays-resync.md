# A disputed answer to a pending cancel delayed a resync by 30 s

**Found by:** the seeded simulator, in about 1 of 1,500 FIX procedure runs.

**Symptom:** A session kept its break and one unanswered cancel for 15 s of repeated resyncs.

**Cause:** The venue reported Pending Cancel, which postpones the repetition by 30 s, and then Canceled with a CumQty that matched neither reading of the order's busts. That kept the order open, and the postponement too.

**Fix:** Any answer to the cancel ends the postponement. The repetition at the report timeout lets the resync end the order.

**Cost:** None. **Test:** `DisputedCancelAnswerTest`.
