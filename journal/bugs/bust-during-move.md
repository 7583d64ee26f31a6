# A move erased or doubled a bust

**Found by.** A review of the move's steps.

**Symptom.** A bust between the copy and the erasure was erased. One before the copy was copied, and the correction that its alarm asked for counted
it again. After the move, each bust needed a manual correction, and `clear-breaks` ended the alarm without one.

**Cause.** The former group booked the bust in the position that the move was copying.

**Fix.** From version 4 the former group keeps such executions in a table of their own, so the position is constant during the move. `config apply`, `day open` and the position commands book each one in the holder, under a command ID that is derived from the execution, and then delete it. The alarm lasts
until then. The groups also [transfer it by themselves](moved-bust-waits-for-command.md). Sending
the change as an allocation message was rejected on reading, because a restore discards unconfirmed messages and then waits for every peer, including
a removed one.

**Test.** `AccountMoveScenarioTest.bustInFormerGroupIsBookedOnceInTheNewGroup` and `Version4CommandRulesTest.bustOfAReleasedAccountAwaitsItsTransfer`.
