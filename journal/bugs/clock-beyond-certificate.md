# A clock beyond its certificate's expiry kept a gateway out of its group

**Found by.** The fix of [the clock that is behind](clock-before-certificate.md).

**Cause.** The gateway refused its own certificate at the start, and would have refused its peers'.

**Fix.** It starts, with an alarm, and prefers not to lead. While its own certificate has expired by its clock, it checks its peers' at the time of their expiry.

**Cost.** Gateways whose certificates have all expired still replicate. Clients refuse them, and the keyed challenge still applies.

**Still open.** A clock beyond only the peer's certificate refuses that peer (`nodeWhoseClockIsBeyondOnlyItsPeersCertificateAcceptsIt`). Accepting it would accept every expired certificate.

**Test.** `TlsCertificateTest.nodeWhoseClockIsAheadStarts` and `nodeAcceptsAnExpiredPeerOnlyWhileItsOwnCertificateHasExpiredToo`.
