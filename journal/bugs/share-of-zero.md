# `config apply` could give a group a share of 0

**Found by.** The review of the last promise check.

**Symptom.** With a rate of 1, a strategy that gained a second group had all its orders denied in one of them.

**Cause.** Only `limits set` checked the shares.

**Fix.** `config apply` computes the shares before its first change, and refuses one of 0.

**Test.** `PartialCommandScenarioTest.moveCannotLeaveAGroupWithAShareOfZero`.
