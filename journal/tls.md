# TLS on every link

Connections were authenticated, but neither encrypted nor signed after the handshake. TLS 1.3 now carries every connection to an address
that is not loopback. The keyed challenge stays inside it: certificates identify servers, and keys identify clients.

## Where TLS sits

`TlsSocket` implements `Socket` over another one, and `TlsNetwork` chooses it for each address. `Dialer`, `Acceptor` and `Relay` do not know of it, so
an address that `move-replica` or `config apply` changes follows the same rule. A plaintext address gets the same `TcpSocket` as before.

| Question | Choice | Why not the alternative |
|---|---|---|
| When does the TLS handshake run? | Inside the first reads and writes | Inside `finishConnect` it would fall under the 500 ms connect timeout, and an acceptor would need a second set of limits. Now the existing 3 s, 10 s and 1,024 handshakes cover it. |
| On which thread? | Two threads for inbound handshakes and two for outbound ones. The socket's thread only moves bytes. | `SSLEngine`'s delegated tasks are not enough: BoringSSL signs and derives keys inside `wrap` and `unwrap`. |
| What does `write` return when the kernel takes part of a record? | Every encrypted byte. The rest counts in `getUnsentByteCount`. | Reporting one byte less would make every caller flush again without a new method. But the venue sender retracts the frames that were not written, and would retract one whose first byte was the last of a record. |
| How much has arrived, for the age of a request without a creation time? | Decrypted bytes only | The kernel's count includes each record's overhead. It would cover requests that are not yet sent, and they would be denied as too old. |
| Relays | Hop by hop | A standby holds the cluster secret anyway, and a client does not know which host the tunnel ends at. |
| Reloading | The key and trust managers reread their files at each handshake | A new native context for each version needs reference counting across threads, and a file watcher needs a thread. |

Sessions are not resumed, because a resumed one would skip a changed `ca.crt`.

## Turning it on without stopping

With only on and off, the first restarted replica could not reach its peers, and the second would stop trading. A client that falls back to
plaintext would need two rolling restarts, but has to contain a downgrade. `tls_optional` instead makes a port look at the first two bytes, and
accept either. That takes three rolling restarts, and no client ever falls back. The same test gives both mismatches their own error.
