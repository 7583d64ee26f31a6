# Limits that no change to the gateway removes

Each row is a case in which the gateway does less than a literal reading of a promise. The arguments are from reading the design. A case that still breaks a promise is
also among the README's known issues.

| Case | Argument | Breaks a promise |
|---|---|---|
| A limit cut, a band or rate rise, loaded positions, a bust or a fill outside the band puts an account over a limit | None of these is an order that the gateway can refuse. It denies every order that adds to the excess. | No order does |
| A partitioned `per-venue` group keeps its allocation after a limit cut | The group cannot learn of the cut. An expiring allocation would end that, but would stop the group's trading in every partition, against promise 5. The command reports `PENDING`. | 3, for the new limit |
| Another group acks an order just after a bust | See [allocations](allocations.md#a-bust-in-another-group). | 3 |
| After a delay, a venue receives more than the rate limit in one second | Acked orders would have to wait or be canceled. Pacing them is possible, and is not built. | The rate limit, at the venue |
| An acked order ends unsent after 3 s of outage or at a halt | Sending it later would trade a stale order, and a halt must stop it. The strategy gets a final event, and `send_deadline_ms = 0` turns the deadline off. | No: at most once holds |
| An ID's scope is one group and one day | Groups share no journal, so a check across them would put a round trip on each order. Outcomes are stored for a day. | 2, if a strategy reuses an ID at another venue or retries after the roll |
| A `per-venue` order that fits is denied with `ALLOCATION_UNAVAILABLE` | The wait for another group is bounded by promise 5, which allows a refusal. | No |
| A divergent primary acks for up to 250 ms | Detecting it before each ack needs a standby to apply the entry first. Memory faults are outside the fault model. | No |
| Two or three disks are rolled back, or `force-join` drops a peer, and an entry that no venue saw is lost undetected | No surviving party has the entry. Outside the fault model. | No |
| A venue loses its ledger | The venue is the only record of an arrival. Outside the fault model. | No |
| Two overlapping crashes with `durability = "memory"` | The setting trades exactly this for latency, and is off by default. | No |
| With one host down, a reboot of a second stops the group | A rebooted replica cannot prove that its disk is current, and a vote from an old disk could lose acked orders. With FIX, no command can cancel orders meanwhile. | 5, as only one replica is in service |
| After two or three reboots, an unreachable venue blocks logons until `accept-journal` | Only the venues can show that the disks are old. Trading without that could send an ID twice. | 5, until an operator acts |
| Two replicas with damage, or different digests, stop the group | More than one lost disk is outside the fault model, and two digests have no majority. | No |
| Clients of 0.1.0 and 0.2.0 misjudge an order's age after a suspension | Their frames lack the information. | Only with those clients |
| The HTTP port shows roles, rates and halt scopes without a key, and an observer key reads all of its strategy's accounts | Both are documented scopes of access, and neither permits a change. | No |
| A FIX venue keeps a frozen host's logon | See [the frozen primary](bugs/fix-frozen-primary.md). | 5 |
| A FIX venue's reset discards a bust | See [discarded reports](bugs/fix-reset-discards-reports.md). | 1 |
