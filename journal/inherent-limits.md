# Limits of the design

Reviewed independently, by reading. The row on a reboot's clock was also checked in the simulator.

Each row is a case in which the gateway does less than a literal reading of a promise. The arguments are from reading the design. A case that still breaks a promise is
also among the [known issues](../docs/known-issues.md). Not every limit is inherent: a row says so if it is a choice, or if a fix is possible and not built.

| Case | Argument | Breaks a promise |
|---|---|---|
| A limit cut, a band or rate rise, loaded positions or a bust puts an account over a limit | None of these is an order that the gateway can refuse. It denies every order that adds to the excess, and leaves the working ones. | No order does |
| A sell fills above its band's top and takes the filled notional over the limit | A sell has no highest price, so no finite reservation covers it. The gateway reserves the band's top. Here an acked order causes the excess. | 3 |
| A partitioned `per-venue` group keeps its allocation after a limit cut | The group cannot learn of the cut. An expiring allocation would end that, but would stop the group's trading in every partition, against promise 5. The command reports `PENDING`. | 3, for the new limit |
| Another group acks an order just after a bust | See [allocations](allocations.md#a-bust-in-another-group). | 3 |
| After a delay, a venue receives more than the rate limit in one second | Not inherent. The limit counts admissions, and none exceeds it. Any delay after the write can compress the arrivals, so only waiting for the venue's answers bounds them. A session's throttle does that, unless the venue still reads a stalled connection after the next logon. Doing it for each account is possible, and is not built: every order would pay for a second window, and an account at its limit would never work off a backlog. | The rate limit, at the venue |
| A group denies by its fixed share of a strategy's or the firm's limit while another has headroom, and the breaker halts a strategy in one group | A documented choice: `per-account` groups exchange nothing on the order path, and the shares never exceed the limit. `--weights` moves them. | No |
| A member group with an unanswered overdraft denies reducing orders while it cannot reach the home group | The member holds only a part of the position, so it [cannot tell](open-notional.md#a-bust-in-a-member-group) that an order reduces it. Admitting it could break promise 3, and [an attempt](bugs/open-limit-faults.md#attempts) admitted an order over the limit that was not reducing. It is the partition case of `ALLOCATION_UNAVAILABLE`. | That a reducing order passes the open notional limit |
| A group that is formatted under a removed group's ID, while no other group answers, starts with the file's routes | The manual requires an unused ID. On that host, the command and the files equal those of a new cluster's first group, which has no other group to ask. See [the reused ID](bugs/reused-group-id.md). | No; `format` of an existing group is outside the fault model |
| `exposure` and `limits show` above 1,024 rows are not from one journal index | A documented choice: one step for a million rows would stall the orders. Each row was in force while the command ran. | No |
| A file command that is interrupted leaves its new names, which use capacity | A name's ID is in the journal and on other threads, so it is never freed. The repeated command uses the same names, and a name alone permits no order. | No |
| Enabling self-trade prevention visits the account's orders in one step | It took 239 ms with a million orders, and the default capacity is two million. Steps are possible, and are not built. | No; it is under one second |
| A forward step of the primary's clock ends queued requests | A choice: to the two clocks that Java reads, a suspension of the host [looks the same](withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5), and correcting that would send stale orders. Two checks are possible, and are not built: asking a standby on another host, and Linux's boot-time clock, which counts the kernel's suspension but may omit a hypervisor's. | Exactly once. Promise 2, at most once, holds |
| After a reboot, the wall clock's error changes a send deadline | Inherent only after a reboot of all hosts, and without an outside time source. A short outage and a long one with a setback then give the same readings; one requires the send, and the other forbids it. Waiting for a synchronized clock, or comparing with a FIX venue's SendingTime, is possible, and is not built. If a voter has kept running, its clock suffices: 0.4.0 used it, so that case is [a regression](withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5). | The deadline; none of the five |
| An acked order ends unsent at a halt | A halt must stop it. The strategy gets a final event. | No |
| An acked order ends unsent after 3 s of outage | A choice of default: sending it later would trade a stale order. The strategy gets a final event, and `send_deadline_ms = 0` turns the deadline off. | Exactly once. Promise 2, at most once, holds |
| An ID can be used once in each group | A choice of scope. It is no retry: its venue or account differs, so these are two orders, and each reaches its venue once. No venue gets the ID twice, because a strategy must reach each venue through one group. Released programs may have a counter for each group, so a refusal would break them. Groups share no journal, so a check of arbitrary IDs would put a round trip on each order, and deny all of them in a partition. An optional ID range for each group would need neither, and is not built. | No; promise 2 states the scope |
| A retry without a resume point is a new order if the group no longer has its day, or never had its account then | A group [refuses the previous day's](retries.md#a-retry-after-a-day-roll). Only the existence of a bound is inherent: no bounded store has every earlier day, and refusing each ID below the strategy's highest stops every program that restarts its IDs. Keeping more days, and asking the account's former group, are possible, and are not built. Clients before 0.5.0 get no check by choice, because their manual makes the same request a new order. The check also ends at an order that shows restarted IDs. | No; the manual requires a resume point |
| The first start after an upgrade accepts another group's `derived-*` file under a manifest without digests | Such a manifest has only names and lengths, and the files name no group, so the snapshot alone cannot show it. Comparing the files' events with the journal's archives, or with a peer's, is possible, and is not built. The activation's snapshot has digests, which detect a later copy but not an earlier one. It takes an operator's copy, which is outside the fault model. | No |
| A retry whose symbol or account collides with the original's gets the original outcome instead of `ID_CONFLICT` | Only for an outcome that version 1 stored on the same day, whose fingerprint has 31 bits of each name's hash. Nothing is sent twice. | None of the five; the documented conflict check |
| A `per-venue` order that fits is denied with `ALLOCATION_UNAVAILABLE` | Promise 5 allows a refusal only during a failover, for one second. This one also follows a slow transfer with every group reachable, and lasts throughout a partition. In a partition, promise 3 forces it. Otherwise it is the cost of [the 200 ms wait limit](allocations.md#the-wait-limit). | 5, outside a failover |
| A divergent primary acks for up to 250 ms, plus a standby's lag | Detecting it before each ack is possible if a standby applies the entry first, at a cost in latency, and is not built. The cause is a memory fault or a nondeterministic bug, neither of which is in the fault model. | No |
| Two or three disks are rolled back, or `force-join` drops a peer, and an entry that no venue saw is lost undetected | No surviving party has the entry. Outside the fault model. | No |
| A venue loses its ledger | Only the venue knows of an arrival that it has not reported. Outside the fault model. The simulated venue syncs in the background, so a power loss suffices there; syncing before each report is possible, and is not built. | No |
| Two overlapping crashes with `durability = "memory"` | The setting trades exactly this for latency, and is off by default. The group stops until `force-join`, which can lose acked orders. | 1 and 5, only with that setting |
| With one host down, a reboot of a second stops the group | A choice: a rebooted replica cannot prove that its disk is current, and a vote from an old disk could lose acked orders. A design that trusts a synced disk would continue. `trust_disk_after_reboot` does so if the venues agree, but is off by default and inconclusive with FIX. With FIX, no command can cancel orders meanwhile; one with its own logon is not built. | 5, although two intact replicas run |
| After two or three reboots, an unreachable venue blocks logons until `accept-journal` | A choice: only the venues can show that the disks are old, and trading on old disks could send an ID twice. So reboots, which the fault model covers, stop trading to detect a rollback, which it excludes. A restored `per-venue` group has no override. | 5, until the venue returns or an operator acts |
| Two replicas with damage, or different digests, stop the group | More than one lost disk is outside the fault model, and two digests have no majority. Repairing damaged entries from a complete third replica is possible, and is [not built](recovery.md). | No |
| Clients of 0.1.0 and 0.2.0 misjudge an order's age after a suspension, and 0.1.0 replays only one group's previous day | Their frames lack the age, and the replay ends in the client. Upgrading the client removes both. | The maximum order age, and 4 for the replay; only with those clients |
| Until a day has opened under version 4, twelve drop copies that search one strategy at once get a further observer of it refused | A search is an observer, and the limit of 12 is documented. Earlier versions do not record which strategies have lost an account, so a complete copy must read them all. The refusal names its cause, a drop copy retries it, and trading logons have their own connections. A separate limit for searches is possible, and is not built. | No |
| A request without a creation time does not age while it waits unseen in the kernel's buffer: under TLS, or while the gateway is paused | The gateway can prove only when it first saw the bytes. Counting from its last read instead would deny fresh orders, and a denial is final. The protocol offers the creation time for this, and every client since 0.2.0 sends it. | The maximum order age, as documented for such clients |
| The HTTP port shows roles, rates and halt scopes without a key, and an observer key reads all of its strategy's accounts | Both are documented scopes of access, and neither permits a change. Narrower ones are possible, and are not built. | No |
| A FIX venue keeps a frozen host's logon | See [the frozen primary](bugs/fix-frozen-primary.md). | 5 |
| A FIX venue's reset discards a bust | See [discarded reports](bugs/fix-reset-discards-reports.md). | 1, and 3 through the wrong position |
| A date that was mistyped too early, but was not past in UTC when it was opened, is corrected without `--correct-date` | Its commands and times equal those of a roll, which is what the operator has asked for. See [the correction](bugs/correction-to-later-date.md). | 3 |
| A FIX venue loses an executed order's number and its report in a crash that delays no logon | It then sends what it would after a connection reset. See [the resend](bugs/fix-resend-after-hidden-crash.md). It breaks the documented requirement to keep its numbers and reports. | 2 |
| A FIX order leaves after its deadline or a halt, behind a full socket | A request counts as sent once it is encoded, and none is encoded while earlier bytes are unwritten, so at most 32 KiB wait. They follow the requests in the kernel's and the venue's buffers, which are as late, and which nothing can recall. | No; the deadline bounds the send, not the arrival |
| A detached session with a break is reset only by a resync | A choice: a break means that the venue's answers contradict the journal, so they release nothing without an operator. The exposure stays reserved. | No |
| A new session that reuses a removed one's CompID starts with a venue break | The venue expects a number that this session never assigned, exactly as after a lost journal. The session has no order yet, and `session resync` resets the numbers. | No |
| A FIX venue that refuses every logon causes two handovers | A standby cannot test a logon, so only a handover shows whether the fault is the primary's. See [the failed logons](bugs/fix-logon-fails-only-on-primary.md). Cancel-on-disconnect at other venues is their documented reaction to any failover. | No |
| A path that accepts TCP connections and carries nothing keeps a FIX session down for 11 s | A choice: the primary sees what a stalled venue shows, and a shorter timeout would move the role twice at each stall. New orders are [denied after a second](bugs/silent-fix-venue-acks-orders.md). See [the attempt](bugs/fix-logon-fails-only-on-primary.md). | 5 |
| After a late or unanswered Logon, an order that the FIX venue never had is canceled | Every message equals that of a venue that has executed the order and crashed, where a resend would execute it twice. `HiddenVenueCrashTest` has this one history with both assertions. That holds while an order has one sequence number: a gap fill, a query and a new number would serve both, and need other fencing. See [the resend](bugs/fix-resend-after-hidden-crash.md). | Exactly once. Promise 2, at most once, holds |
| The idle spare of a distant FIX venue fetches its busts late | A choice: only a logon fetches them, and a frozen host keeps a logon. A logon in each second blocked the spare 11.7% of the time. See [the attempt](bugs/spare-fetches-busts-late.md). | 3, through the wrong position |
| With TLS 1.3, a venue on MINA 2.1.4 can leave a Logon unread | The fault is the venue's. The gateway reconnects after 3 s of silence, and cannot tell that from a slow venue sooner. | No; the venue is down |
| After 528,384 further commands, a retried `kill` or `halt` is applied again | A choice: this release's command line refuses every other [late retry](bugs/late-command-retry.md), but these must not wait for that check. They only stop trading. The check is not in the gateway, so an earlier release's command line still repeats any command, also a `resume`. A retry flag in the request would need no wait, and is not built. | That a command applies once, beyond the documented bound |
| A FIX execution without Account, of an order before the previous trading day, is not booked if its strategy had several accounts there | Not inherent while the archives exist. The venue has withheld the account, and the group's record of the order has expired. Any guess could be the wrong account, so it is a break. A search of the archives, or a ClOrdID that encodes the account, is possible, and is not built. An order that a restore has lost is in no archive. | 3, until the operator's adjustment |
| A removed FIX session gets no busts once every disk that had its saved settings is replaced | Not inherent. The operator has deleted the settings from the file, and by choice the journal, its backups and its archives hold no credentials. Copying the saved file to a rebuilt replica is possible, and is not built, so the operator must. Only once every copy is lost at once is no logon possible. | 3, with an alarm |
| After `promote`, the former site can trade at a FIX or OUCH venue | With two sites, one that is cut off cannot learn of the promotion, and looks to itself like one whose learner has failed. Neither protocol has an epoch, and a lease from the other site would stop trading at each loss of that site. So the venue must exclude it, by the credentials. Two fixes are possible, and are not built: a lease from a majority with a witness at a third site, which would depend on the clocks' rates, and a change of the password by the new site, where the venue offers one. | 2 and 3, outside the fault model |
| A late execution without a time counts as later than a load's cutoff | Only the venue knows when it made the execution, so equal inputs have two true positions. See [cutoffs](position-cutoffs.md). | 3, if the file includes it |
| Two hosts run one replica under one address: a virtual machine is cloned with its memory, or a replica that is forced to join takes the address of a host that still runs | A clone has the original's keys, disk, sync marker and open epoch, so no message tells the two apart. A peer admits one process for each ID, but each copy can reach another peer. It takes an operator's action, and is outside the fault model. | No |
| A flood that sends bytes from the operator's own address evicts some handshakes of a `kill` | Nothing tells them apart before the authentication. The choice is random, so the client's retries get through. | That a kill overtakes handshakes |
| `keys retire-ca` checks only its own directory | It edits one local file, on a host that may be offline, and tells the operator when to copy it. A gateway that gets the file too early raises an alarm, hands over, and keeps its connections. | No |
| A simulated venue's certificate expires without a warning | It is a test double, with no status or metrics. `keys issue` lists and renews its certificate. The warning is documented for gateways. | No |
| After a restore, an ID whose denial was lost can trade | The restored group and its venues are exactly as if the order had never arrived, in which case it must be acked. Only the client knows, and its resume point is refused. | 5, outside the fault model |
| A restore cannot assign a bust around a lost move | See [doubtful positions](bugs/restore-doubtful-positions.md). `confirm-restore` is refused until the operator has corrected them. | No order trades on them |
| A restore of the only remaining group, with outdated keys, precedes an account's stay in a group that was added and removed since | Only `keys/removed-sessions` records that group. Without it, the restored group and its venue sessions are as if the account had never left. The manual requires the current keys. | No; outside the fault model |
| A gateway's clock is beyond a peer's certificate, but not beyond its own | By its own clock, it cannot tell that from a certificate that has really expired, and accepting those would leave a leaked TLS key valid for ever. Taking the time from a peer that passes the keyed challenge is possible, and is not built. See [the clock](bugs/clock-beyond-certificate.md). | That any clock offset is tolerated |
| A repeated `--correct-date` continues the day before a wrong date without orders | The venues' reports are the same whether that date was opened as a new day or as a correction, and only the second continues the earlier day. Omitting its filled notional would break promise 3 in that case. The operator knows which it was; an option that states it is possible, and is not built. | No; the filled notional is too high for one day |
| The cancel of an old order that a bust reopens lacks the header tags that the venue does not echo | The event store has no tags. Reading them from the archived journal is possible, and is not built. | 3 |
