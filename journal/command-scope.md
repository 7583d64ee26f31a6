# Which groups a command reaches

With a `cluster.toml` from before group 2 was added, `kill --firm` exited with 0 while group 2 kept filling. The same held for a file with every group but
old routes: `kill --venue`, `--strategy` and `--account` went to the groups that the file selected, and `limits apply` gave a moved account's rows to its former group.

| Option | Assessment |
|---|---|
| Journal the admin addresses, and reach the omitted group | Not built. An operator's host may need other addresses than the gateways', and `move-replica` would have to update every group. |
| Read the journals first, and refuse an outdated file | Rejected for a kill: it would stop nothing, and one dead group would delay it by a timeout. Used for `positions`, where a partial change is wrong. |
| Take the registry from the status probe that precedes each request | Free, but a primary of 0.2.0 does not send it, and a new primary's summary can be old. Used only for `status`. |
| Send to the file's groups, read the journals, send to the rest, and report each group that may be missed | Chosen. A kill starts as early as before. It costs one more journaled query per group and invocation. |

- A revocation can revoke the caller's own key, after which the query is refused. `keys revoke` therefore reads first, for at most 2 s.
- A group that the file does not select and that does not answer within 2 s fails a halt, kill or resume of a strategy or venue with exit code 3. Queries,
  `session resync` and `session detach` ignore it, so that a dead group does not block the recovery of another. A routed account names all of its groups itself.

## A limit change during a move

An interrupted move left the account imported in its new group, where `limits set` succeeded. The repeated move then copied the old limits over the cut.
Recording "already copied" was rejected: a revert with the old file would lose the cut instead. From version 3 a group refuses `limits set` for an account that it
does not route; the account trades nowhere meanwhile. Under version 2 the command also goes to the former group, whose refusal makes it fail.

`status` calls a move unfinished if a group has released an account that the file still lists. The flag alone is not enough, because a removed account keeps it.

The simulator's operator now halts with outdated files, and changes limits in interrupted moves. Its revert after a cold start matched the refusal's text;
it now watches the journals for the cold start.
