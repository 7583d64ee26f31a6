# Orders that were 5 s old traded after a pause of the primary

**Found** by independent testing of failover. Orders that were between the strategy stage and the journal when the primary paused were acked and sent 5 s later.

**Cause.** Only the strategy stage checked the age. The entry then waited in a queue, and got its journal time, and so its send deadline, when its batch was sealed.

**Fix.** Each chunk of entries carries its orders' creation times. The sequencer fixes the batch's time first, compares it with the chunk's earliest creation time, and converts each order or replace that is too old to its expired entry. No journal format changes. The cost is 16 bytes in the queue for each order; it was not measured. One time for the whole chunk was rejected: it would deny fresh orders with the old ones, or admit an age of twice the limit.

**Test.** `TransitAgeScenarioTest.requestThatWaitsForTheSequencerIsDeniedByItsOwnAge`.
