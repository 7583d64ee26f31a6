# A restore was confirmed without the fills of an account's stay in another group

**Found by.** Independent testing of moves and restores. After the backup, an account moved to another group, bought 40 and returned. The restored position was 105 instead of 145.

**Cause.** The restored group routes the account and the other group has exported it, exactly as after a move that precedes the backup.

**Fix.** A move records the account's move count in its new holder (`ACCOUNT_MOVE_COUNTS`). `config apply` and `confirm-restore` refuse while a restored holder's count is below another group's.
`config apply --abandon-account` raises it. The fills are not recovered: the operator sets the positions.

A move before version 4 has no count, so `confirm-restore` asks for `--confirm-account` for each such account of a restored group. It also refuses while the backup lists a group
that has been removed since. A move sends its count to the account's earlier groups too.

A group that was added and removed since the backup leaves its session IDs reserved in every other group. Both commands refuse while the restored group lacks such a reservation,
until `config apply --abandon-group` (`TemporaryGroupScenarioTest`). A reservation does not keep a removed group's ID, so any ID ends the refusal.

If the restored group is the only one left, no journal has a trace of that group. So `config apply` first writes the removed sessions to the key directory, which a restore needs in its current state anyway,
and both commands compare that file too. An option that every restore must state was rejected: it would be typed without a check. So was a list in `cluster.toml`, which every removal would have to maintain by hand.
A confirmation from a host without the file still passes. If the directory is read-only, `config apply` asks for a backup instead.

**Rejected.** Comparing the times of the move and the backup, which depends on two groups' clocks. Comparing trading days, which misses two moves on one evening.

**Cost.** One more command for each moved account, and 24 unused bits of its row. `--confirm-account` is needed even if the uncounted move preceded the backup.

**Test.** `AccountHolderScenarioTest.restoreFromBeforeARoundTripIsRefusedUntilTheAccountIsAbandoned`, `restoreFromAfterARoundTripIsConfirmable`,
`restoreFromBeforeARoundTripOfVersion3NeedsTheAccountsConfirmation` and `restoreFromBeforeAGroupsRemovalIsRefusedUntilTheGroupIsAbandoned`.
