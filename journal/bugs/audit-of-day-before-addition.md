# After a group or a venue was added, the audit failed for every earlier day

**Found by.** Independent testing of the operator's tools.

**Cause.** Each configured group needed the day, and each configured venue a session on it.

**Fix.** A group whose first day is later is skipped, unless all are. So is a venue without a session or an order on that day, unless the operator names it.

**Cost.** None found. A journal that ends before the day still fails.

**Test.** `LaterJournalTest`, for the group.
