# A moved account's bust reached its new group only with the next command

**Found by.** A review of the runbooks.

**Symptom.** The new group admitted orders against the old position until `config apply`, `day open` or a position command ran.

**Cause.** Only those commands carried an execution from one group to another.

**Fix.** The former group's primary offers each such execution every 50 ms on the connections between groups. The group that routes the account journals it
under the transfer's ID, which the commands use too, and answers a repeated offer as booked. That ends the alarm. A group dials its peers while it has
offers, or once it has imported an account, and both ends offer, because an older process may not know an added group's addresses. `config apply` ends the
open transfers before it copies a position, so the next holder is offered nothing that the copy includes.

**Cost.** After a move, `per-account` groups connect to each other's replication ports. While they cannot, the alarm lasts and the commands book the execution.

**Test.** `AccountMoveScenarioTest.bustInFormerGroupReachesTheNewGroupUnaided` and `offeredBustIsBookedOnceAcrossATakeoverAndAnotherMove`.
