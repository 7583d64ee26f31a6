# A connection outlived the retirement of its CA

**Found by.** A review of the CA's replacement.

**Cause.** Certificates were checked only in the handshake.

**Fix.** Once a second, a gateway checks its earlier certificates against `ca.crt`, and closes the connections that it accepted with a retired one. That covers every client, the released ones included.

A server with a leaked key would close nothing, so the Java and Python clients and a gateway's outbound connections check their file once a second too.
Python exposes only the issuer of the server's certificate, so with an intermediate CA it reconnects when any CA leaves the file.

**Rejected.** Closing a gateway's connections while its own certificate is not trusted: one wrong `ca.crt` would then cut every connection, with no way to connect again.

**Cost.** The last step of a replacement causes a failover, and one reconnection of each strategy. Before, it needed a restart of each gateway.
A client that gets a wrong `ca.crt` now loses its connections at once. The Java client has one more thread with TLS.

**Test.** `TlsCertificateTest.connectionEndsWhenItsCaIsRetired` and `clientEndsAConnectionWhoseCaIsRetired`; `test_client_ends_a_connection_whose_ca_has_left_its_file` in Python.
