# A date that was mistyped too early could not be corrected

**Found** by independent testing of durability: 9,000 filled and 9,000 more acked under a limit of 10,000.

**Cause.** Only an earlier date counted as a correction. A later one started the next day, with a new filled notional.

**Fix.** `day open --date D --correct-date` continues the filled notional, from version 4.

The option is implied in the one case that the clock proves: an operator opened a past date today, and now opens today's. Otherwise the commands, and so
the journal, of such a correction equal those of an ordinary roll. Any wider use of the clock was rejected, because
an evening job opens a day in advance, and a market's date can differ from that in UTC. For the same reason, a restore takes such a lost correction for a roll.

**Test.** `DayIdentityTest.correctionToLaterDateContinuesFilledNotional` and `Version4LimitRulesTest.correctionToALaterDateWithoutTheOptionKeepsTheFilledNotional`.
