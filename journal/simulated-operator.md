# The simulator's random operator

## Problem

Operator commands lost orders and broke limits on real clusters while 150,000 seeds passed. A seed gave only six kinds of command, and
rolled the day only at a settled state.

## Checking what a history cannot express

A history has one day, one opening position and complete ledgers. The alternatives were rejected by reasoning.

| Case | Chosen | Rejected, and why |
|---|---|---|
| A day roll at any time | Keep a log per day, and check every day after the faults. | Settling before each roll: it hides undelivered events. Two of the bugs below need them. |
| A load during the day | The opposite change of the position limits, which the checker already handles. | Skipping the limit checks: the fault was an exceeded limit. |
| A lost ledger or detached venue | Omit that venue from the history. Separate models check its fills and the positions. | Filtering violations: only 20 are listed for each check. |
| A halt | Journal indexes in every group, from a query where the command did not go. | Times: they leave the whole command's duration unchecked. |

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| `per-account`, within 200 seeds | A strategy that had moved to another group could not read its last fills. | Its former group replays the previous day. |
| 2 of 1,000 `shared` seeds | A connection's entry, or a repeated report, after the removal of its session raised `MALFORMED_ENTRY`. | It is ignored. A new report still raises the alarm. |
| 5 of 2,000 `shared` seeds | A removed session kept its break, which no command could end. | The removal needs a resync first. |
| 1 of 2,000 `per-venue` seeds | Removing the session that a cold start awaited left the group serving no strategy. | The removal is refused. |
| Reading the code; not reproduced | The state machine did not count a venue that left its group as a move. After a reopening, a retry would trade again. The scenario through `config apply` is refused without this change too. | The reopening is refused. |
| 2 of 9,000 seeds | A direct cancel did not block a session that had never logged on. | The command names every configured session. Blocking all later sessions would kill one added months afterwards. |
| 1 of 9,000 seeds | Both clients dropped an abandoned logon's events, but obeyed its end-of-day logout. | Only the current logon ends the day. |
| `shared`, seed 188 of one build | A disk that predated the latest moves of both peers refused both forever. | A recovering replica reads a peer's table before it checks the address. |

The checker also skipped any limit below zero, because -1 meant undefined.

## Wrong guesses

- The order model assumed that a denied replace's ID names no order. It does, so kills seemed to leave orders open.
- An ack at the index of a resume seemed to ignore the halt. That entry also admits the orders that waited for allocation.
- Six mutations seemed to be detected at seed 188, which failed without them too. `tools/mutations/run` now checks that.
- `any-reconciliation-permits-sending` survived 8,000 seeds. With resets soon after each venue logon in one of eight seeds, it takes 240.

## Two runs of 102,000 seeds

The first 10,500 seeds had suggested that nothing was left. The first large run had four failures, and a mutation run found seed 4604.

| Seeds | Cause | Result |
|---|---|---|
| 4604, 70071167, 70121461 | A peer answered `move-replica` before it had synced the address, and then crashed. | The answer follows the sync. |
| 70250522 | After a contradictory status reply, the gateway counts every request in doubt as received. After a cold start, that number included a kill's cancels and was taken for lost history, which locked every strategy out. | `VenueRequestNumberEntry` journals the venue's own number first. |
| 70341501, `per-account` | A cold start between the steps of an account move made one group refuse. The product said so, but the simulated operator assumed that a refusal changes nothing. | The operator reverts with the old file. |
| 80112311, the only failure of the second run | The new process had recovered, but `move-replica` had not reached the peers. The old process restarted and took a later generation, so the new one stopped as replaced. | Fixed later; see [exclusion.md](exclusion.md). |

The rewritten `no-reconciliation` mutation survived 4,603 seeds. It resent only after the replay, when no received request is unanswered any more, so it
changed nothing. It now skips the replay too.
