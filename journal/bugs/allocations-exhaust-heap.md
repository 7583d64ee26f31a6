# A limit cut over 960,000 shared positions exhausted the home group's heap

**Found by:** independent testing of limits and allocations.

**Symptom:** In `per-venue`, setting the firm's open notional stopped all three replicas of the home group, and again after a restart.

**Cause:** Each position in deficit gets an allocation row, a holder for each group and two messages for each member: about 1.2 KB with four
groups. Nothing bounded them or counted them in the heap estimate.

**Fix:** With version 4, the position capacity of a shared account is divided by its groups, at admission and in commands. So a cut itself
is never refused. The home group's estimate counts those rows, for `config apply` and the heap alarm. A first version also counted them at every start and in member groups, which stopped gateways that had run before.

**Rejected:** Counting every row in full: no `per-venue` gateway would start with the default heap. Omitting the rows of symbols that no
member holds: a member's short position is negative long usage, so every later grant would need a freeze of the other side first.

**Cost:** 250,000 positions for four groups by default, instead of 1,000,000. The first million holders share the estimate's second copy of
the largest table. 

**Positions from before version 4** can exceed that capacity, and their rows are replicated state. Above a million holders, a replica therefore frees the
unused preallocation of its order tables, which then grow by copying. In one run, release 0.3.0 loaded 960,000 positions and lost two replicas at the cut. This
build then started all three on that data with the default heap, and they still ran after two minutes. The epoch rose from 35 to 69 meanwhile, on an
overloaded host, because version 3 polls every deficit each second. It was not tried with a member group down or with many open orders, where the heap can still run out.
A refusal by the gateway was not built: it cannot tell which change causes deficits, or which rows of a load are new.

**Test:** `SharedMemoryBoundsTest`, `HeapBudgetTest` and `PreallocationReleaseTest`.
