# A corrected date lacked the filled notional of a moved account

**Found by.** Independent testing of the commands, as a lead.

**Symptom.** After a move and `day open` with an earlier date, the account could use its daily limit again.

**Cause.** A move copied positions, limits and halts, but not the closed day's filled notional.

**Fix.** From version 4 it copies that too. An ordinary roll resets it. An added group has no date of its own, so `day open` tells it of a correction.

**Test.** `AccountMoveScenarioTest.correctedDateKeepsTheFilledNotionalOfAMovedAccount` and `Version4LimitRulesTest.filledNotionalIsImportedOnlyWithoutARoute`.
