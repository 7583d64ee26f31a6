# A late first `ClockReply` made young orders look old

**Found** by independent testing of replication, as a lead from reading.

**Cause.** A client stamps a probe when it reads it. If it was not polled meanwhile, the gateway took the pause for a delay of the uplink, and added all but 100 ms
of it to each order's age until a faster reply arrived. No release has the probes.

**Fix.** A pause shows as a gap between the client's heartbeats. The gateway also keeps the lowest bound that the replies would have given without those gaps, and uses the higher
of its two bounds. It ignores a reply until two heartbeats have arrived. The clients and the frames are unchanged.

**Cost.** While every reply follows a pause, a delay that the link has had from its start is underestimated by up to the shortest pause.

**Test.** `ClockProbeTest.pauseOfTheClientBeforeItsFirstReplyDoesNotCountAsAge`.
