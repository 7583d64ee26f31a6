# Venue reconciliation

## Problem

After a takeover, a committed request without a report may have reached the venue, may lie unread in the old primary's socket,
or may never have been sent. The venue does not deduplicate, so a wrong guess either trades twice or loses an acknowledged order.

## What real venues offer

Only excerpts of these sources were available.

| Source | Rule | Consequence here |
|---|---|---|
| Nasdaq OUCH 4.1, section 1.1 (June 2015) | Outbound messages are sequenced. Inbound ones are not guaranteed, and are designed to be resent without harm. | Blind resending is correct only where the venue deduplicates. We took the sequenced, replayable reports. |
| CME iLink 3, the `Sequence` message (CME client systems wiki) and OnixS's guide to its sequence numbers | A logical session outlives its connections. A newly elected primary continues from the last sequence number used. | Request numbers belong to the session, so the state machine assigns them. |
| Cboe BOE, message types in an open-source header and a third-party summary; we did not open the specification | Login is followed by a replay that ends with `ReplayComplete`. | Replay precedes sending. Our logon reply names the last sequence instead of using a marker. |

None of these excerpts has an epoch at logon. That is the simulated venue's contract.

## Options

| Option | Result |
|---|---|
| Resend whatever has no report | Duplicates every request that the venue has read and not yet answered. |
| Query without a fence | The old primary's unread bytes are processed after the answer "not received" (`unreadOrderOfOldPrimaryIsFenced`). |
| Fence and query, then send without a journal entry | An order canceled while unsent must end on every replica, and only an entry can tell them that it was unsent. |
| Fence, replay, query, record, send | Chosen. It costs two venue round trips and one commit. |

The first three were rejected by reasoning. [simulation.md](simulation.md) has the seeds that catch the removal of these rules.

## Details that mattered

- **A logon number beside the epoch.** Connections are opened in advance, so a logon can lie unread and be processed after a later
  one of the same epoch. The venue orders logons by (epoch, logon number), and a connection sends only after the entry with its own
  number is applied (`staleReconciliationIsIgnored`).
- **The query does not wait for replayed reports to commit.** A venue answers in request order, so the highest answered number bounds
  the requests in doubt. That saves one commit.
- **A contradiction proves nothing.** If the venue has lost state, its "not received" would cause a duplicate. Every request in doubt
  then counts as received: it is not resent, and its exposure stays reserved.
- **Timeouts count timer ticks, not elapsed time.** A woken primary would otherwise journal all its sessions as down.

## A wrong guess

The first version compared the engine's queue views by identity to notice a topology change. The engine returns a new view on each
call, so every symbol or key change ended all venue logons. A whole-cluster test found it.

## Measurements

First run at 200,000 requests/s, without JIT warm-up, on a machine shared with builds. One takeover each.

| In doubt | Not received by the venue | Reconciliation |
|---|---|---|
| 331 | 115 | 11 ms |
| 2,668 | 691 | 108 ms |
| 29,495 | 29,218 | 107 ms |
| 36,732 | 35,701 | 107 ms |

The time hardly follows the count, which pointed at cold code and led to [warm-up.md](warm-up.md).
