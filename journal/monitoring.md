# Monitoring and maintenance without slowing orders

All measurements are single runs on a shared 32-vCPU machine with load averages of 20 to 100. That was too noisy to compare order latency
with and without scrapes, so that comparison was not made.

## Collecting

The state that operators want belongs to the engine and sequencer threads.

| Option | Outcome |
|---|---|
| Prometheus counters updated per order | Not built: they would repeat counters that the engine already has, with atomic writes on the order path. |
| A periodic copy | Not built: it allocates even when nobody is watching. |
| A copy on request, through the stages' task queues, shared for 500 ms | Chosen. An unanswered request is also the liveness check. |

Allocation per request with 60 accounts, from the JVM's per-thread counters over ten requests:

| Thread | `/metrics` | `/api/replica` |
|---|---|---|
| Engine | 9 KB | 9 KB |
| Sequencer | 1 KB | 1 KB |
| HTTP | 380 KB | 100 KB |

So scrapes are a source of young collections in a process whose order path allocates nothing: one every 5 s is 270 MB an hour. The
library's thread metrics are left out, because deadlock detection needs a safepoint.

Latency goes into fixed buckets, not an HdrHistogram, because both Prometheus and the page need cumulative buckets that any number of
readers can subtract.

## A page that outlives its server

The serving gateway could have collected the others' status, but the browser would still need another server when it dies, and a frozen
peer would delay every reply. The browser polls each replica instead. The cost is that it must reach all of them.
[A later decision](monitoring-state.md) reversed this.

The other ports use a keyed challenge. Browsers offer HMAC only in a secure context, which plain HTTP to another host is not, so the page
sends the key itself, and only a view key is accepted. The public view omits all free text, since an operator's reason can name an account.

## Moving a replica

The first plan was to edit the file and restart one process at a time. The replica with the higher ID connects, so moving replica 0 needs
both peers restarted, and while the second restarts, the remaining two do not know each other's address. `move-replica` changes the address
in the running peers instead. Connecting in both directions would also work, but needs a rule for duplicate connections inside the
incarnation handshake.

## Firm-wide limit use

In `per-venue`, each group exported its own use against the whole limit, so four groups at 24% each raised no alert. A scrape needs no key,
so a label cannot name an account. Summing each group's highest ratio would add up different accounts. Each account therefore has a series
under a keyed hash of its name, which the alert sums. The cost is two series per account and replica, and that a scrape shows those ratios.

## The kill switch

The first measurement timed whole client calls during 200,000 requests/s: 32 to 71 ms for a halt. That included the role probe before each
command, whose reply did not wake the admin thread. With the wakeup, a kill was journaled 9.5 to 38 ms after the start of the call, probe
included, but the load average had also fallen from 80 to 36, so the gain of the wakeup alone is unknown. The figures without the probe are
in [performance-0.2.0.md](performance-0.2.0.md#the-kill-switch).

## Full disks

Tried at 3,000 requests/s with each replica on a 300 MiB tmpfs: low space on the primary (handover), on all three (denials, which ended
when space was freed), then no space on the primary (it stopped, with a 41 ms takeover, and rejoined once restarted). `verify` passed on all
223,616 requests. `status` said `DEGRADED` while every new order was denied; it now says `NOT_TRADING`.

## Each strategy, account and session

The cost of these on the order path was not measured.

| Measure | Source | Work for each order |
|---|---|---|
| A strategy's events | The primary's event stage. A standby would count replayed entries too. | One increment for each event |
| Logons, open orders, limit use | The engine's tables, on a scrape | None |
| The venue's round trip | The venue stage times one new order in each 50 ms, so no table of requests and no clock read is needed for the others. | One comparison for each request and report |

A histogram for each of 512 sessions would be 7,680 series on each replica. So a venue has the histogram, and a session only the sum and the count.
A pseudonym is of no use on a dashboard, so the account series have names, and need the view key.
