# An added group valued a moved account at an outdated exchange rate

**Found by.** Independent testing of the risk rules and of the operator's tools.

**Symptom.** After `symbols set-rate` and a move to a new group, an order of 123,750 was acked under a limit of 100,000.

**Cause.** A new group reads symbols.csv, and the move neither copied nor compared symbols.

**Fix.** `config apply` copies the symbols in force to a group that gets its first account, and refuses a move while groups that hold accounts differ.
It costs two reads of each group's symbols.

**Test.** `AccountHolderScenarioTest.addedGroupGetsTheSymbolsInForce` and `accountDoesNotMoveToAGroupWithAnotherExchangeRate`.
