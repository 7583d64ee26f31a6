# A superseded instance took its successor's outcomes for its own

**Found** by independent testing of the clients. An order that no gateway had received showed as acked and filled, and the client ended with `WRONG_TRADING_DAY`, whose remedy supersedes the successor.

**Cause.** A logon for the previous day skipped the check of its instance, and clients match outcomes by ID.

**Fix.** With `Rule.SUPERSESSION_OUTLASTS_DAY`, a trading logon for any ended day is checked for supersession. The cost: an instance that is superseded only on the next day no longer gets the rest of its day; a new client can resume from its point. A client cannot detect the case itself, so it needs version 4.

**Test.** `EndedDayLogonTest.supersededInstanceGetsNoEventOfItsDayFromVersion4`.
