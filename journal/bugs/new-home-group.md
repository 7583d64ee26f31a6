# An account's new home group ignored its position

**Found by.** Independent testing of the operator's tools.

**Symptom.** An account at its limit of 100 in group 2 gained a route in group 1, and reached 150 while the groups could not reach each other.

**Cause.** The rule that an account gains only groups with higher IDs was checked only for accounts that were already shared.

**Fix.** `config apply` checks it against the journaled holder. Such an account now takes two changes: a move to the new home group, then the further
routes.

**Test.** `AccountHolderScenarioTest.accountCannotGainANewHomeGroupBesideItsHolder`.
