# An observer key or a revoked key blocked the trading key

**Found** by independent testing of keys. 16 connections of an observer key kept a Python strategy from starting, and a revoked key took the tunnels of its replacement.

**Cause.** One limit covered all of a strategy's keys, and the relay accepted any generation. A revoked key's direct connection could also evict another before it was checked.

**Fix.** The trading key and the observer key have separate limits, so a strategy can hold 32 connections. A revoked key is refused before it is counted, by the relay too.

**Test.** `ConnectionLimitsTest`.
