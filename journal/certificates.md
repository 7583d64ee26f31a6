# Issuing and rotating certificates

## Problem

TLS needs a certificate for each server, and an expired one is an outage that appears only at the next reconnect. Also, `format --replica`
wrote every strategy, observer, admin and venue key on every gateway host, and `keys revoke` did the same. The CA's key would have joined them.

## Where keys are made

Decided by reasoning; only the last was built.

| Option | Fault |
|---|---|
| Derive the CA from `cluster.secret` | Every gateway could issue certificates, and the CA could not change without the secret. |
| Each host makes its key and a signing request | No private key travels, but each renewal takes two copies for each host. A firm that requires it can use its own CA. |
| **`keys init` on an operator's host; `format --replica` writes no key once the secret is there** | Private keys are copied once, as `cluster.secret` is. |

A first `format` still generates everything, for clusters on one host and for existing scripts, and with `--replica` it says to move the directory.
A gateway still holds `cluster.secret`, because it verifies the HMAC keys that derive from it. So whoever reads that file can compute every
strategy's and operator's key, though no other server's TLS key.

## Generating

The JDK has no public API that signs a certificate. `keytool` would cost a JVM start for each step and writes no PEM keys, so `core/certificates`
uses Bouncy Castle. It is not on a gateway's or a client's class path, and a plaintext loopback cluster never loads it.

A generated certificate has `OU=generated by rakestone`, and no command replaces one without it. A key without a certificate stays too, since a signing
request may be pending. The first draft compared host names itself; now `keys issue` runs the server's own check, so the two cannot disagree.

## Rotating

- A renewal replaces two files, which cannot be atomic. The certificate is written first: after an interruption it is still recognized as
  generated, so the next run repairs the pair. A server keeps its old pair while the two do not match.
- `keys add-ca` does not make the next `keys issue` renew valid certificates. An operator who adds a strategy at that moment would otherwise
  produce certificates that some clients do not trust yet.
- The warning period is 30 days or a third of the lifetime, whichever is shorter. With 30 days alone, a firm's one-week certificates would keep `status` at `DEGRADED`.
- Only the CA of the chain in use is checked, since a firm's bundle may hold expired roots.

## The Python client

It uses `ssl.MemoryBIO` instead of `SSLSocket`. A non-blocking `SSLSocket` returns one record for each call and can hold plaintext that the selector
does not see. With memory buffers, one `recv` still takes everything, and a write never has to be repeated with the same arguments.

## HTTPS

Jetty uses the JDK's engine, as no order passes here. It reports two connections for each TLS client, so the limit of 256 would have become 128;
the limiter ignores the outer one. Its check of the `Host` header against the certificate is off, because it would refuse a probe by IP address.

## Runs

All were on one shared machine, with Python sending about 40 orders/s unless stated.

| Run | Result |
|---|---|
| The deployment steps, with a directory and an address for each host, without systemd | Each gateway had four key files. Prometheus 2.42 scraped all three. |
| A CA replacement, a change to an OpenSSL RSA chain with an intermediate, and a rolling restart after each | 1,268 of 1,268 orders acked; the longest wait was 40 ms |
| From `tls = "off"` to TLS by the upgrade steps, starting with this release | Every order was answered within 26 ms. 79 of 1,822 were denied as `SESSION_DOWN`; the only venue restarted three times. |
| `python/examples/benchmark.py` at 5,000 requests/s, four alternating pairs, at a load average of up to 92 | p50 in plaintext 3,107, 1,675, 1,087 and 1,527 µs; with TLS on every link 3,861, 1,897, 1,391 and 2,005 µs. p99 30.9, 7.2, 5.8 and 8.6 ms against 37.9, 8.7, 7.2 and 50.9 ms. |

The first version of the HTTP limit test made 300 full handshakes for each setting and took 16 s. Most of its connections now stop inside the first record, which
also covers unfinished handshakes.
