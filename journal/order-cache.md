# The clients' order and position cache

Half of a 133-line market maker was bookkeeping. An event had only an ID, a state image had only the account's position, and a strategy
learned of a halt from its denials. Figures come from a 32-core machine that was busy with other work, so only large ratios count.

## A strategy's own position

It must survive a crash between a fill and its delivery, a bust of an order that finished before the restart, and a day roll.

| Option | Result |
|---|---|
| A table of (strategy, account, symbol) in the engine | Not built. It adds a random row access to every fill of every strategy, a capacity, and a step to account moves, and no command could correct it. |
| The client saves its orders | Not built. Orders sent after the last save are unknown in the replay, unless each order waits for a disk write. |
| Every stored execution names its account, symbol and side | Chosen. The page format already had the field, for previous-day executions. It costs one varint of about 6 bytes per fill. |

A logon with the cache gets a state image, and then only the executions between its checkpoint and that image. Live executions are read
back from the event store for such a logon, so the frames between the stages, and those of other strategies, are unchanged.

**Wrong guess: the filtered replay would be fast.** Skipping 3,000,000 events took 29 s. A read whose events were all dropped wrote
nothing, so the duty cycle counted as idle, and the thread blocked before each 1,024 events. With a wakeup, 15,000,000 take 2.4 s.

The account's position is not kept current. That would send each fill to every strategy of the account.

## A checkpoint from a day without trading

A group retains only its last day with trading, so such a checkpoint was refused once its day had ended, although it missed nothing.

| Option | Result |
|---|---|
| The client compares its day with the retained and the current one | Not built. Dates are out of order after a mistyped one, and after a lost history a day with fills looks like one without. |
| The engine records the days that have ended without trading since the retained one | Chosen. A logon for their executions is accepted and gets no event, which both clients already handled. |

**A second fault: a checkpoint from after the day's end named no day.** It meant "the start of the current day", so that a running client could pass a day without
trading. Saved on Tuesday morning and used on Wednesday, it silently skipped Tuesday's fills. A checkpoint now always keeps its day, and that one is refused.

## Halts and limits

Sequenced events were rejected: released clients treat an unknown event type, and a gap, as fatal. Notices are engine output without
a sequence. Each logon repeats the whole status, and the client reports the difference, so a failover loses no state. A halt that starts
and ends within one disconnection is not reported.

## Speed

One client alternated new orders and cancels against three local replicas, in alternating runs. Every request was acked.

| Client | Median answer at 100 requests/s | Saturated, thousands of requests/s | With the cache |
|---|---|---|---|
| Java | 1.2 to 1.4 ms | 1,926; 2,090; 2,058 | 1,227; 1,175; 1,027 |
| Python, before | 1.4 ms | 53; 58; 55 | |
| Python, after | 1.1 to 1.2 ms | 68; 89; 101 | 46; 44; 59 |

Two earlier pairs, at a load average of up to 53, gave 81 and 52 before, and 73 twice after.

At a low rate the journal's sync hides both clients. The gap is Python's CPU time. A profile put a sixth of it in decoding events, much of that in the
enum call and the `NamedTuple` constructor, and more in comparing message types with enum members and in an annotation that a nested function
evaluated in every call. Those are gone; their gains were measured only together. Python remains 20 to 30 times slower than Java. Closing that needs native code, which would end the
package's installation without a compiler.
