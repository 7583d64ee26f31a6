# Unused allocations denied an order that fitted the firm's limit

**Found by.** A review of the journal.

**Symptom.** In `per-venue`, a member held 16,400 unused allocations of two accounts. A third account's order for the whole of the firm's open notional got `FIRM_LIMIT`.

**Cause.** The member answered the recall after one pass of about 8,192 allocations, and the home group counted the rest as used.

**Fix.** From version 4, the member continues its passes until it has visited every account, and only then answers.

**Cost.** The passes are paced at 1 µs for each visit. By that figure, a member with over about 100,000 shared positions needs more than the wait limit of 200 ms,
so an order that does not fit by then gets `ALLOCATION_UNAVAILABLE`, as after any slow transfer.

**Test.** `UnusedAllocationTest.orderThatFitsRecallsEveryUnusedAllocation`.
