# A flood from the operator's own address evicted every handshake of a `kill`

**Found by.** A review of the admin port's bounds.

**Cause.** The oldest handshake of the busiest host was closed, so 1,024 connections during a handshake always ended it.

**Fix.** That host's oldest silent handshake is closed, or else a random one. A silent flood then evicts only its own, and no flood evicts every attempt.

**Cost.** During a flood that sends bytes, a client may need several attempts.

**Test.** `AcceptorTest.handshakeOutlastsAFloodFromItsOwnHost` and `clientConnectsDuringAFloodThatSendsBytes`.
