# The simulator called a permitted replace stale

**Found by:** fresh simulator seeds with FIX venues: 101162 in `shared` (`STALE_REQUEST`) and 103373 in `per-venue` (`HALT_IGNORED`).

**Symptom:** A primary sent a replace after its deadline, or during a halt, although it had skipped the order itself with a gap fill.

**Cause:** The checker. A replace that only lowers the quantity is exempt from both rules, and a gap fill does not prove that no earlier primary sent the order.
The checker recognized such a replace by the versions that it had seen on the wire, and had seen none.

**Fix:** If no version of a FIX order has been written, the checker compares the replace with the strategy's new order. Every other replace is checked as before. The gateway is unchanged, so there is no cost.

**Failed attempts:** Two scenarios did not reproduce it. A partition lets the primary write the order, and without a connection the order gets no number. It needs a primary that dies before it commits.

**Test:** `FixScenarioTest.reductionOfASkippedOrderIsNoStaleRequest`, which fails with the previous checker. Both seeds pass with this change alone.
