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

`tools/check-upgrade --scenario tls` took a 0.2.0 cluster in `shared` through all four rolling restarts under 2,000 requests/s, first from the 0.2.0 client and then
from this build's. It broke no promise, and the 0.2.0 `status` was then told that the port requires TLS. Its venue stays on loopback, because a venue's restart
interrupts its sessions.

## The engine

| Engine | Allocation for each record | Used by |
|---|---|---|
| The JDK's | 1 to 3 KB | The Java client, commands, the HTTP port, the FIX acceptor, and a gateway whose native library does not load |
| BoringSSL through Netty's `SSLEngine` | One result object | Handshakes, and heap buffers |
| BoringSSL called directly, on that engine's session | None, which `TlsStreamTest` checks | Records of gateways, simulated venues and the load generator |

With small batches a record is about one order, so a result object for each would probably have brought back young collections of 25 to 40 ms. The direct calls cost one
private field of Netty's engine and its internal binding; the tests fail if an upgrade changes either. No gateway collected garbage in any run below.

After a delegated task, Netty's engine asks for an unwrap although it needs no data. The first corruption test was wrong: the JDK's engine ignores a
corrupted version byte in a record header, as TLS 1.3 permits.

## Start-up

These times are from a shared machine at a load average of 15 to 50 on 32 vCPUs, in ms.

| Step | Plaintext | TLS |
|---|---|---|
| Restart until caught up, with the library loaded first | 1,139 to 1,378 | 1,691 to 3,353 |
| With the library loaded while the data directory opens | 1,168 to 1,897 | 1,297 to 1,493 |
| `status`, median of seven | 1,151 | 1,663 |
| `status` with a TLS handshake in the class archive's training run (dropped) | 1,356 | 1,664 |

A client encodes one discarded ClientHello in the background, which loads most of the classes. `status` then reached 12 replicas with a timeout of 0.4 s instead of 0.5 s; its default is 0.7 s.
The JIT warm-up stays in plaintext: a standby already runs the record code for replication.

## Latency and failover

Commit `f8cce8a5` on a virtual machine of its own with 32 AMD EPYC vCPUs and JDK 25: one group in disk mode, 200,000 requests/s on loopback, plaintext and TLS alternately.
The load generator uses BoringSSL, so a strategy on the JDK's engine is not measured. *Steal* is in ms/s. No run had a violation.

`bench [--tls] --rate 200000 --duration 17 --faults FILE` had a handover at 12 s, two freezes of 400 ms and a crash. The latencies are those of undisturbed requests
to the venue, in µs. The waits are the longest of each fault, in ms. Each cell has plaintext, then TLS.

| Seed | Steal before the faults | p50 | p99 | Handover | Freezes | Crash |
|---|---|---|---|---|---|---|
| 4201 | 674; 55 | 730; 605 | 4,067; 2,389 | 15; 17 | 73, 72; 70, 78 | 41; 46 |
| 4202 | 1,080; 442 | 804; 654 | 4,483; 3,526 | 29; 16 | 88, 75; 71, 72 | 33; 35 |
| 4203 | 15; 4 | 473; 529 | 1,228; 1,001 | 14; 14 | 73, 71; 72, 70 | 24; 49 |
| 4204 | 8; 5 | 447; 475 | 868; 1,237 | 10; 15 | 79, 69; 73, 73 | 27; 37 |
| 4205 | 4; 5 | 435; 535 | 822; 929 | 14; 15 | 68, 69; 82, 70 | 24; 50 |

In the three quiet rounds, the median p99 is 1,001 µs against 868: **1.15 times**, which is at the target and not clearly within it. Their own ratios are 0.82, 1.43 and 1.13.
The median p50 is 1.18 times as high. Handovers and freezes are unchanged. **A crash costs about 19 ms more**, 46 against 27; see [below](#where-a-crashs-extra-time-goes).

An earlier series without faults, 15 s for each run, says little because its host was saturated.

| Seed | Steal | p50 | p99 |
|---|---|---|---|
| 4101 | 485; 14 | 625; 563 | 3,402; 1,222 |
| 4102 | 13,524; 13,529 | 27,213; 23,488 | 262,144; 367,206 |
| 4103 | 11,751; 11,367 | 16,806; 14,477 | 80,435; 75,981 |
| 4104 | 9,169; 1,946 | 8,762; 1,322 | 104,704; 5,274 |
| 4105 | 2,726; 1,592 | 1,462; 1,050 | 6,230; 5,014 |

Plaintext was not timed against the commit before TLS. Its sockets are not wrapped, and a flush reads one more field.

## Where a crash's extra time goes

Most of it passes before a standby sees the connection close, so in the killed process's exit. Each value is one `bench --rate 50000` run with one `KILL`,
on 20 vCPUs of a shared machine, in ms.

| | Longest wait | Detection | Election, epoch start and reconciliation | The rest | Resident MiB in 4 KiB pages |
|---|---|---|---|---|---|
| Plaintext | 41, 40 | 26, 26 | 7, 7 | 8, 8 | 86 |
| TLS | 56, 58, 47 | 32, 42, 32 | 8, 7, 7 | 15, 9, 8 | 98 |

Sockets [close only after the memory is freed](failover-time.md#crash-detection-second-attempt). Of the 12 MiB, 9 are anonymous and 2 are the BoringSSL library, whose file is
deleted. At 1 µs a page they explain about 3 ms; the remainder is not explained.

| Wrong guess | A trace of the third TLS run showed |
|---|---|
| Handshakes at the takeover | None in the strategies, the venues or the one standby whose trace was read, until 280 ms after it |
| Freeing the closed connections' engines on order-path threads | At most 0.6 ms for each thread |

The class archive is 46 MiB of those pages, with and without TLS. `-XX:ArchiveRelocationMode=0` should leave them clean. It was not adopted, because four runs beside
another load test were too noisy to show a gain. These are their detection times, which the failure timeout limits to about 60.

| | Default | Without relocation |
|---|---|---|
| Plaintext | 42, 41, 54, 33 | 33, 59, 50, 47 |
| TLS | 31, 42, 60, 60 | 28, 55, 32, 52 |

Not tried: keeping the library's file (`-Dio.netty.native.deleteLibAfterLoading=false`), so that the exit frees no inode for it.

## Runs on the shared machine

| `bench --tls`, with | Load average | Result |
|---|---|---|
| `--chaos --rate 5000 --duration 70` | 12 to 46 | 55 faults of eight kinds, and no violation |
| `--rate 200000 --duration 40` | 56 to 79 | Waits of over one second |
| Two groups on JDK 17, no warm-up, eight faults with wiped disks and snapshot copies | 60 to 76 | Waits of up to 2,716 ms |
| FIX venues, stalls, kills and isolations | 56 | Waits of 3.8 s after a stall, without spare sessions, and 1.7 s after one kill |
| FIX venues, kills and handovers, beside a plaintext run that passed | 56 to 97 | One venue left a Logon unanswered that arrived as it closed the previous connection. The session returned after 3.2 s. |
| FIX venues without warm-up, handovers, twice | 134 to 155 | Waits of several seconds, as in a plaintext run beside the second |

Only the one-second limit was broken in any of them. Except where stated, they have no plaintext control.
