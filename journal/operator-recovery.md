# Commands that left no way back to trading

Each was decided by reasoning, and only the chosen options were built.

## A venue's address

A session could change only on a closed day, so a venue's failover to its backup site ended trading there. From version 3 the address and the key
generation can change at any time. The venue confirms its name at logon, and the session keeps its request numbers.

Release 0.1.0 journaled no address, so after an upgrade an unchanged file looked like a change.

| Option | Result |
|---|---|
| Relax the state machine | Rejected: before version 3 is active, a replica of 0.2.0 must make the same decision. |
| Let the command omit every address of such a session | Rejected: a real change would be answered DONE and dropped. |
| **The primary omits an address that equals the one in its own file** | That is where the session connects already. |

## The day roll

A scheduled `day close; day open` that ran twice ended tomorrow before its first request.

| Option | Result |
|---|---|
| Refuse the second `day open` | Rejected: the day would stay closed until the morning. |
| Let each group decide | Rejected: one may have traded while another was idle, and they would open different days. |
| Reopen any unused day that is not past | Rejected: an evening job would reopen an idle Saturday, and then stay one day behind. |
| **Reopen an unused future day** | The command decides from every group's state. |

From version 3 an unused date that was skipped stays available, so `day close` and `day open --date` correct it.
An idle group would then accept a date that another has traded, so the command first checks every group's ended days.

After an accidental close, a plain `day open` is the same request as an evening roll. Reverting it would need the ended day's ID index and filled
notional, which the roll discards. So the request had to change.

| Option | Result |
|---|---|
| Ask at a terminal | Built first. A script, or a habitual "y", still ended today. |
| Always reopen today | Rejected: an evening job would silently stay one date behind. |
| **Refuse to end a day that is not past, unless `--date` names the next** | An evening job needs `--date`, which also makes it idempotent. |

Two cases need no date. A move between groups has already ended the day. An unused day that was opened on its own date is reopened, which covers
a job that runs twice after midnight.

## Announcements

| Fault | Rejected | Chosen |
|---|---|---|
| Relays, the page and other groups kept a moved replica's address | Rereading the file: a half-edited file would take effect. The journal: other groups do not read it. | `move-replica` tells every gateway. One table redirects their connection attempts. |
| A partitioned replica accepted a revoked admin key | Refusing every key without a primary: `status` and `force-join` are needed exactly then. | `keys revoke` and `config apply` tell every gateway. |

Redirecting alone failed 3 of 200 `per-venue` seeds: a group stayed connected to the old process, which still sent heartbeats. A move now closes
those connections.

Both are kept in memory, since the host's file has them at the next start. The commands list the gateways that did not answer.

## The verdict of force-join

Any unapplied entry made a venue's lead inconclusive. The state machine now bounds the requests that those entries can make: 64 each (a run of
rejected cancels, each repeated), two for each deferred request, and one cancel for each open order. A larger lead is `DATA_LOST`. With more open
orders than the lead, one kill could explain it, and it stays inconclusive.
