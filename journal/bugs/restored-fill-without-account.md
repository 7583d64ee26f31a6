# With a constant Account, a FIX restore did not book the fills of lost orders

**Found** in the list of open faults.

**Cause.** Neither the report nor the backup names the order's account.

**Fix** (`Rule.ONLY_ACCOUNT_OF_LOST_ORDER`). If the backup gives the order's strategy one account on that session, the fill is booked to it.

**Not covered.** With several accounts, the fill [stays unbooked](restore-doubtful-positions.md). If the strategy gained a second account after the backup, its fills go to the first,
which the comparison of the positions shows.

**Test.** `LostFixOrderTest.fillWithoutAccountIsBookedToItsStrategysOnlyAccountFromVersion4`.
