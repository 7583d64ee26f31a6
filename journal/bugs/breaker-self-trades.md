# `SELF_TRADE` denials never tripped the breaker

**Found by.** Independent testing of the risk rules.

**Symptom.** 500 such denials in one burst caused no halt under a limit of 5 a second.

**Cause.** The list of counted reasons omitted it.

**Fix.** It counts from version 4.

**Test.** `Version4CommandRulesTest.selfTradeDenialsTripTheBreaker`.
