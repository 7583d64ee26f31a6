# A late `order --id` retry traded again without its former group

**Found** by independent testing of the commands' fixes. The account had moved to a group that had never traded, and the former group was down or removed. The retry was sent, in the first case with a warning.

**Cause.** A group without an ended day was taken for the cluster's first day. A removed group is in no file, so nothing asked for it.

**Fix.** Without `--day`, an ID that the current day lacks is refused if any group does not answer, or if one has been removed. The groups already record a removed group's session IDs, and
now tell a manual observer of that.

**Failed attempt.** The command first inferred a removal from a gap in the group IDs, or from a strategy without an earlier day. That missed the removal of the highest group, and refused every new strategy.

**Cost.** One more logon for each `--id` without `--day`. After a removal, every new `--id` needs `--day`.

**Test.** `FormerGroupOutageTest` and `RemovedGroupRetryTest`.
