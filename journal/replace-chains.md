# Replace chains and shared capacities

## The problems

- An order could have eight unanswered replaces. The denied one was always the newest, so a fast quote stayed at an old price.
- Every replace ID, denied ones included, stayed in one table until its order ended. A halted strategy filled the table with two million
  denied replaces, and every strategy's replaces then failed. Deleting a chain of a million took one entry of 22 ms.
- One strategy could take all open orders, positions or unanswered requests. Its cancels alone could fill a session's queue.
- A replace that only lowered the quantity was checked against the order limits, the band and the tick size like a new order.

Only the chosen options were built. Times are from `EntryWorkBenchmark`, on a shared 32-core machine.

## Pending replaces

The reservation needs the highest quantity and price of a FIFO queue.

| Option | Assessment |
|---|---|
| Scan the queue | A burst costs the square of its length. |
| A high-water mark until the queue is empty | A quote that always has a pending replace never releases anything, so denials would be false by the checker's rule. |
| Send only the newest unsent replace | The state machine does not know what was sent, and an acked replace would have no answer from the venue. |
| Two monotonic deques | Exact, but four links in each row. |
| **Two stacks with running maxima** | Chosen: exact, with two links. A queue of up to eight is only scanned, so version 1 needs no branch. |

The work is constant when amortized. The reversal of a stack is one step, which limits the queue to 16,384: that step took 1.0 ms.
On a local cluster, bursts of 1,000 and 10,000 replaces had no denial and ended at the last price.

## Settled IDs

| Option | Assessment |
|---|---|
| Keep an order's last few IDs | A strategy that targets the last ID that it saw confirmed can be thousands behind. |
| Find old IDs in the event history | Exact. But the primary cannot tell an old ID from that of a finished order, so a cancel that races a fill could wait for a disk read. |
| One FIFO queue per strategy, with lazy deletion | Dead IDs behind one long-lived order would fill the table and displace live ones. |
| **Keep every ID until the table is full, then evict the largest holder's least recently used** | Chosen. An order's first, current and pending IDs are never evicted. |

An evicted ID [is denied](bugs/evicted-id-reported-unknown.md). The links add 8 bytes to each order row and alias row.

## Shares

A fixed quota per strategy would leave most of a capacity unused, because a few strategies hold most orders. Instead, a strategy must leave
as much free as it holds, up to an eighth. The rate window does not record strategies, so its holder is the account.

## Reducing replaces

A reduction skips the checks of its terms, which were valid when they were admitted. It does not skip the rate limit, whose promise counts
every acked replace, nor a halt or the bounds of queues: unlike a cancel, it can be repeated many times for one order.
