# Open notional and the reduce-only mode

`max_gross_notional` bounds the day's turnover. An account that had bought 1,000 at 100 under a limit of 150,000 could not sell them,
and on the next day they counted as 0.

## The amount

Each symbol counts as `max(position + working buys, working sells - position)` times the top of its band. No fill or cancel raises that,
so a check at admission is enough.

| Choice | Alternative | Why |
|---|---|---|
| The top of the band | The reference price, or each order's price | No order can fill above it, sells already count at it, and every symbol has one. Symbols from before version 3 have no reference price. |
| Each position stores its term | Computing the term before and after each change | Any code that changes a position makes one idempotent call. It takes the last free word of the row's cache line. |
| Two sums, of the terms' high and low halves | One saturating sum | A load or a price can overflow the amount, and a saturated sum cannot be subtracted from. |
| Maintained only while the limit is set | Always | An account without the limit pays one flag test. Setting the limit visits the account's positions once. |
| A price update revalues 16,384 positions a step, before a band rises and after it falls | At once | That paused the engine for 40 ms with 990,000 positions (`CommandBenchmark`, on a busy machine); the longest step of an update of 30,000 symbols now takes 18 to 21 ms. Between the steps the amount is too high, never too low. |
| Over the limit, only reducing orders pass | Any order that adds nothing | With 1,000 working on one side, an order for the other side adds nothing. Alternating them would keep the excess for ever. |

## Per-venue

The limit was at first refused for an account that spans groups. Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Fixed shares, checked against each group's own positions | Safe, but with four groups a limit of 150,000 denies the first purchase of 1,000 at 100. A buy at one venue and a sale at another count twice for ever, and no group can tell that an order reduces the position. |
| Moving allocations of that amount | Admits the purchase, and keeps the other two faults. |
| Asking the home group about every order | Exact, but every order waits for two more commits. |
| **Caps on the position limits** | The position allocations already net the groups' fills, and know what is reducing. |

The home group counts its own usage plus what it has granted as the symbol's worst case, which bounds the true one. A symbol's position limit is then at most
its **cap**: the largest position that the headroom allows. Over the limit every cap is 0, as in the reduce-only mode, so a higher band or a bust is an ordinary cut.

- **Base rows hold nothing**, because a grant for every symbol has no notional. A new limit recalls them, and until every member has answered, only reducing orders pass.
  So the first order of a symbol in a member group waits for a transfer.
- **Unused allocations count.** When a demand does not fit, the recall also takes back those of the account's other symbols, or for the firm's limit of every account, in passes of about 8,192
  allocations. One pass, or one cycle of them, serves all such recalls, and passes are spaced by 1 µs for each allocation that they visit.
- **A surplus is small.** Half of the unused amount, as for other limits, would give the whole headroom to the first 20 symbols.
- **A denied demand gets no remainder**, because that would be the headroom of every symbol. The orders that fit ask again.

Two versions denied orders that fitted. A surplus that was granted after a member's answer counted as usage, so surpluses now pause during such a recall. And a member
chose the reason from its own copy of the position limit, which can lag, so the home group now states which limit binds.

### A bust in a member group

One of 100,056 seeds, `--layout per-venue --seed 7002401831`, broke promise 3: an ack took the open notional to 23,320 under a limit of 22,900.
A member returned its unused allocation of AAA, and the home group granted that headroom for BBB. Meanwhile a bust took the member 10 beyond
its allocation of AAA, an **overdraft**. It then acked the order for BBB, six entries after the bust in its own journal.

The wrong assumption was that the members need check nothing new. With the other limits, an overdraft and the orders that it must stop share one
allocation. The open notional joins all symbols, and the firm's joins all accounts. There were two gaps:

| Gap | Fix |
|---|---|
| The member used its other allocations while the overdraft was unanswered. | Orders that add quantity wait for the answer: those of the account, or under the firm's limit those of every account with that home group. |
| The home group answered at once, but froze the other symbols in a later review. The seed's order was acked in between. | If the account has no headroom, the answer follows the review. |

Freezing every symbol in the overdraft's own entry was rejected by reasoning: under the firm's limit, that step would visit every position.
The cost is that a member cannot tell which orders are reducing, so those wait too, and are denied if the home group is unreachable.

The checks had almost no chance to find it. The ledger check exempts busts, and the journal check covers positions only if one group has all of the account's
acks of a day; here the home group's venue was detached. `SharedLimitPropertyTest` checked the sums without busts, and an overdraft is a pending cut, which exempts them.
It now also checks each ack of a member against that member's busts, which failed at its first seed before the fix. So did eight of the nine cases of
`OverdraftTest`, including the firm's limit and a position load.

## Reduce-only

An order is reducing exactly if it passes position limits of 0. The mode is therefore a column of the limits that zeroes those two.
The allocations then enforce it over all groups, `limit_state` confirms it, and account moves and the history carry it.
As a kind of halt it would have had all five scopes, but no firm-wide positions in `per-venue`.

## Checks

The checker computes the amount from the events and from the ledgers. A history has one opening position, so the simulator disables that
check for an account after a position load or a venue reset of the day. Four of 600 seeds failed at first because the initial limits were
not disabled likewise. `RiskPropertyTest` compares the amount with a naive model at every step, with moving bands.
`SharedLimitPropertyTest` requires that four groups can never exceed it together, and that once they have settled they decide like one group.

## Cost

`EngineBenchmark.applyBatch` with `oldOrderPercent=10`, in ns per entry, three alternating runs. The machine's load average was 55 to 140 on
32 vCPUs, so a difference below about 30% is noise. The two builds also differ in the order's optional terms.

| Build | Limit | Runs |
|---|---|---|
| 9523f29e, before these limits | | 291, 327, 386 |
| 256cf01c | None | 317, 381, 263 |
| | `max_open_notional` | 291, 342, 297 |
| | All three limits of a strategy | 366, 307, 340 |
| | `prevent_self_trades` | 707, 691, 631 |

Self-trade prevention doubled the cost in these runs, before its rows were [prefetched](risk-desk.md#after-the-warm-up).
