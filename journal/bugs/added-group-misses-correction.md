# An added group reset a moved account's filled notional at a correction

**Found by.** Independent testing of account moves, by reading.

**Symptom.** A past date was opened by mistake, and an account moved to a new group. Opening today's date corrected the day in the old group, and reset the account's filled notional in the new one.

**Cause.** An added group has no date of its own. The command told it of a correction only if the new date was earlier than another group's closed one.

**Fix.** A group's state names the date that corrects its day, or has done so. `day open`, its repetition and `config apply` open an added group accordingly.

**Test.** `AddedGroupDateScenarioTest`.
