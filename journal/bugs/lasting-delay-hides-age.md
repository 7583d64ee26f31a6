# Orders that were 2 s old traded on a slow link

**Found** by independent testing of the clients. After 6 s of an uplink delay of 2 s, an order was acked and filled.

**Cause.** With heartbeats alone, a lasting delay cannot be told from a change of the clocks' offset.

**Fix.** From strategy protocol 4, a replica sends a `ClockProbe` every 250 ms, and the client returns it with its receive time. That gives a lower bound of the offset, which no uplink delay raises. The offset is at most 100 ms above the highest bound, so a client that lags in reading its events is not denied. Ages are therefore underestimated by at most 100 ms. On a link whose round trip always exceeds 100 ms, they are overestimated by the downlink's delay minus 100 ms. Released clients keep the old behaviour.

**Test.** `ClockProbeTest`, `TransitAgeScenarioTest.lastingDelayOfTheUplinkCountsAsAge` and `python/tests/test_protocol_4.py`.
