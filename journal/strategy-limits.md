# Limits of strategies and of the firm, and the breaker

One runaway strategy used its account's whole rate, and its sibling had 440 of 549 orders denied.

## Where the limits live

| Option | For | Against |
|---|---|---|
| Columns of the account, such as a rate for each of its strategies | The file, the history and the moves exist | A market maker and its hedger would have the same limit. |
| Keys of `[[strategies]]` in `cluster.toml` | Moves exist | A change needs the `operate` role and an edited file, in the middle of an incident. |
| Pseudo-accounts in the limits file | One file | Routes, moves and allocations all assume real accounts. |
| **A table keyed like the halts** | `limits set` with the `risk` role; halts' routing and moves fit | Not in the limits file, and needs a history table of its own. |

## The windows

An admission in the rate window is one word, with 30 bits of time and 24 of account ID, so a 16-bit strategy ID does not fit. A second
queue would have cost every batch a second expiry. A limited strategy instead appends a second word, a mark, to the same queue. Its
denials are marks too. Both windows are exact, and a strategy without limits appends nothing.

## The breaker

- Denials for an outage, an overload or an unknown order do not count. Otherwise a venue's disconnect would halt every strategy.
- A run of identical orders ends at another order, or at a gap of one second. A window from the run's first order was the first design. Its
  phase depends on when the limit was set, so the checker could not have reproduced it.
- Only acks extend a run, because an order that waits for an allocation is checked again.

## Layouts

In `per-venue` each group at first applied a strategy's whole limit, so four groups admitted four times its rate.

| Option | Verdict |
|---|---|
| The whole limit in each group | Suits a strategy that trades at one venue, but the configured number bounds nothing. |
| Moving allocations | Exact, but they are keyed by account, and a strategy's accounts can have different home groups. Not built. |
| **Fixed shares, as for the firm** | A strategy that trades at one of four venues gets a quarter of its limit, unless `--weights` says otherwise. A limit below the number of groups leaves some a share of 0, which silently blocked a venue, so `limits set` now refuses it without `--weights`. |

The order rate and the denials are divided: if the sum exceeds the limit, some group exceeds its share. Identical orders have one venue, so one group
already counts a whole run, and a share would only halt too early. The breaker's halt stays in its group, since the others are bounded by their own shares.

A group refuses a strategy's limit that has no share for it, which an outdated file causes. A share of 0, as for the firm, would silently stop a strategy that has moved.
When a group gains a strategy, `config apply` divides its limits again before that group can trade, and keeps the other groups' proportions. The share of a
group that only loses the strategy stays unused until the next `limits set`. Shares change in each group separately, so the second around a change can have the larger share of each.

The firm's limits are divided into fixed shares, because the groups of `per-account` exchange no messages. The command carries every group's share, and each
group checks their sum. A share that each group derived from the number of groups would have needed no field, but would have given a member group of `per-venue` a
part of the open notional, which only home groups count. With one home group, that limit is therefore exact. A new group has no share, so it is refused while the limits are set.

Shares in proportion to the current usage would suit a cut better. They were not built: a repeated command would carry other shares, and conflict with its command ID.
