# Moving accounts between groups

## Problem

Groups share no journal, so a moved account lost its kill and its positions, and a move back found stale ones. A move changes two
journals, and the command that drives it can stop at any step.

## Choice

`config apply` validates in every group, applies a topology without the new routes, copies the state, adds the routes, and clears the former group.
The only stored progress is a flag on the account in the group that last routed it. Each run first finishes the previous cleanup, so no account has
two former holders. `AccountMoveScenarioTest` stops the change after each step, and then completes or reverts it.

## Options

They were compared by their behaviour, not by their speed.

| Question | Option | Result |
|---|---|---|
| Which groups get the halts | Every group | Rejected: an unrelated `config apply` would repeat a stale kill. |
| | Only a group that gains an account, strategy or venue | Chosen |
| Sharing in the interim topology | The current one | Rejected: a home group's first share marks the account as shared in a member, which then refuses a topology without it. |
| | The planned one | Chosen |
| How an added group knows not to journal its accounts and open a day | It asks the other groups | Rejected: `per-account` groups need no network between them. |
| | An option | Rejected: unsafe by default. |
| | The secret's file lists the initial groups | Chosen: it is written once and reaches every gateway. |
| Copying limits | Read and replace the group's whole table | The first version. It could undo a concurrent `limits set`. |
| | The same, naming the revision that it read | Chosen |

## Cost

Two `per-account` groups exchanged one account each, with one position and one halt between them. These are three alternating runs of
`config apply` on commit 1db7710, with the JVM's start, on 22 cores of a shared machine at a load average of 58.

| `config apply` | Duration (ms) | Journal entries in group 1 |
|---|---|---|
| An unchanged file | 1,205; 1,436; 1,867 | 42 and 39 in the last two runs |
| The exchange | 1,868; 2,268; 2,189 | 53, 57 and 53 |

The position and the halt were in the new group afterwards. A move with many positions was not timed.
