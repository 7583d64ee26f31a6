# A connection outlived the retirement of its CA

**Found by.** A review of the CA's replacement.

**Cause.** Certificates were checked only in the handshake.

**Fix.** Once a second, a gateway checks its earlier certificates against `ca.crt`, and closes the connections that it accepted with a retired one. That covers every client, the released ones included.

**Rejected.** Closing on the client's side, or without a trusted new certificate: one wrong `ca.crt` would then cut every connection, with no way to connect again.

**Cost.** The last step of a replacement causes a failover, and one reconnection of each strategy. Before, it needed a restart of each gateway.

**Test.** `TlsCertificateTest.connectionEndsWhenItsCaIsRetired`.
