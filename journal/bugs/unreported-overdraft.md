# A rate rise was `CONFIRMED` during a partition

**Found by.** Independent testing of the risk rules.

**Symptom.** The home group acked an order that took the working notional to 118,750 under a limit of 100,000.

**Cause.** A member has one open request for each allocation. Behind an unanswered refill it sent no overdraft, and only a sent one made the cut
pending.

**Fix.** From version 4 the member counts such allocations, and the cut is pending until it has reported them. It costs a flag on each allocation.

**Test.** `Version4CommandRulesTest.overdraftBehindAnUnansweredRequestKeepsTheCutPending`.
