# A network outage of 2 s ended clients

**Found** by independent testing of the clients. Of one trading client and eight observers, four or five ended with `PROTOCOL_ERROR`.

**Cause.** Clients reconnect after 1 s, but their dead connections and observer permits counted for 5 s. The gateway answered with a `Refusal` or a final `Logout`.

**Fix.** An observer takes over the permit of its own `instanceId`. A connection above the limit replaces the longest-silent one, except a trading logon, and is otherwise closed without a `Refusal`, so released clients retry too. The cost is that the client no longer learns why it was closed. Both clients also treat a 0.3.0 gateway's refusal as temporary.

**Test.** `ConnectionLimitsTest`, `InterruptionTest` and `python/tests/test_interruptions.py`.
