# `symbols apply` without the optional columns reset multipliers and exchange rates

**Found by.** Independent testing of durability, after a lead from that of the risk rules.

**Symptom.** After a price update with the four required columns, a buy worth 2,850,000 was acked under limits of 100,000. A custom band width was
reset in the same way.

**Cause.** An empty cell meant the default, even for a symbol that had another value.

**Fix.** The command reads each group's symbols first, and refuses such a cell, as `limits apply` does for a mode. From version 4 the state machine
also refuses a row without a valuation for a symbol that has one, which covers older commands. Keeping the values instead was rejected: a file would
then mean something else to a new group. A currency now ends only by another one, such as that of the limits with the rate 1.

**Test.** `GroupOutageCommandsTest.emptyCellResetsNoValueOfASymbol` and `Version4CommandRulesTest.onlyARowWithAValuationEndsOne`.
