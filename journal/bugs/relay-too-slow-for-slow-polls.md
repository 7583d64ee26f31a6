# A client that polled every 95 ms needed over a second to use a relay

**Found** by independent testing of the clients. With TLS, its order was denied as too old after about 1,065 ms.

**Cause.** The relayed connection was opened after the failure, and each round trip of its handshakes took one poll.

**Fix.** A trading client whose polls are over 50 ms apart keeps its relayed connections open. The cost is two more connections and tunnels for each such client and group. That alone left waits of 1,070 to 1,102 ms for a client whose polls became rare only at the failure. So a request that outlasts one such interval also opens them. Java then dials in the same poll, and Python waits 10 ms in each rare poll, so that several round trips fit in one. The Java `poll()` must not block.

**Test.** `SlowStrategyTest.clientThatPollsRarelyKeepsItsRelaysOpen` and its counterpart in `python/tests/test_paths.py`.
