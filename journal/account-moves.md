# Moving accounts between groups

Groups share no journal, so a moved account lost its kill and its positions, and a move back found stale ones.

`config apply` now validates in every group, applies a topology without the new routes, copies the state, adds the routes, and clears the former group.
The only stored progress is a flag on the account in the group that last routed it. Each run first finishes the previous cleanup, so no account has
two former holders. `AccountMoveScenarioTest` stops the change after each step, and then completes or reverts it.

- Copying every halt to every group was rejected: an unrelated `config apply` would repeat a stale kill. Only a group that gains something gets halts.
- The interim topology keeps the planned sharing, because a home group's first share marks the account as shared in a member, which then refuses a topology without it.
- An added group used to journal its accounts and open a day by itself. It cannot ask the others whether the cluster is new, since `per-account` groups need no
  network between them, and an option would be unsafe by default. The secret's file is written once and reaches every gateway, so it lists the initial groups.
- Limits are copied by reading and replacing a group's whole table. The first version could undo a concurrent `limits set`; the replacement now names the revision that it read.
