# After `force-join`, the absent peer and a moved replica's old process formed a second quorum

**Found by.** A review of the exclusion of replaced replicas.

**Symptom.** Two hosts were cut off, and a new replica was forced to join beside the third. Both pairs then committed entries.

**Cause.** A generation fences an old process only at the peers that know it, and a forced join omits one of them. That peer and the old process see
nothing but a failed third replica, so no rule on their side can stop them.

**Fix.** The member table has the address at which each replica last voted. A forced join at another address is refused, with an empty or a copied disk.

**Rejected.** Putting the address into the generation's random bits: the generations of released builds could not be told from those of another address.

**Cost.** After the loss of two hosts, one new host needs a lost one's `replication_address`. The metadata has 28 more bytes, and a member report 24.
Older builds ignore and erase them; an unknown address refuses nothing.

**Test.** `ReplacementTest.forcedJoinAtANewAddressFormsNoSecondQuorum`.
