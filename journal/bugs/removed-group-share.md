# A removed group kept its share of the firm's limits

**Found by.** Independent testing of the operator's tools, by reading.

**Symptom.** Group 1 had 75 of the firm's 100 orders a second. It kept 75 after it had gained every account of group 2. A strategy that left one of its two groups also lost that share.

**Cause.** `config apply` divided a limit again only when a group gained a strategy.

**Fix.** It also does so before it unregisters a group, and before it removes a strategy's limits from a group. A repetition finds both steps undone, so it completes an interrupted one.

**Regression.** The first version also visited the limits of removed strategies, which made `config apply` fail. Independent testing found it.

**Rejected.** Dividing whenever the shares sum to less than the limit: that is also the state of an interrupted `limits set`, whose retry could then exceed the limit.

**Test.** `LimitShareScenarioTest`.
