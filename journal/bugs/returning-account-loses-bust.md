# A bust was erased while its account moved back into the group

**Found by** the simulator's procedure runs.

**How it showed.** An account moved from one group to another, and later back. A correction of an old fill reached the first group during that `config apply`,
and the position stayed wrong by 30. The group raised `MOVED_ACCOUNT_EXECUTION`. With a bust at every step of the move, 8 of 37 were lost.

**Cause.** The first step of an import clears the mark that the account has left. Until its first route, an execution was therefore booked in the group's own
position, which the import's position load then replaced.

**Fix.** A group that has imported an account keeps each execution of an account without a route for a transfer, as it does for one that has left.
The transfer then books it in the holder, which may be the same group. This is part of `Rule.MOVED_EXECUTION_TRANSFER`. An unconfirmed restore still books them itself.

**Test.** `ReturningAccountScenarioTest.bustAtEachStepOfAMoveBackToItsGroupIsBookedOnce`.
