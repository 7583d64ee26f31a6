# Revoking keys

Every key is derived from the cluster secret and from its role, ID and generation. The journal held only a minimum generation for each role and
ID, and the command computed the new minimum from the local file. So `keys revoke` succeeded without effect after a change of role or from an
outdated file, and deleting a key from the file revoked nothing.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Which admin keys exist | Each gateway's file: the replicas could disagree, and a removal would need three restarts | A journaled list. The file applies only until there is one: on an empty disk, and after an upgrade from version 1. |
| The next generation | A query, then a revocation: a retry with the same command ID would carry another generation | The state machine takes the highest of the client's, the primary's file, the journal's and the last one used, plus one |
| Which generations are valid | Only the current one: an unknown outcome would leave an operator with a key file that is not valid yet | All from the minimum |
| Where the key is journaled | In `author`, which a client can imitate, or in a preceding entry, which needs state between entries | A new entry type that prefixes the command's body |
| When a revoked key is refused | In the handshake, which a released client reports as a wrong key | Directly after it, with the reason, and the connection closes |

A key that leaves the list is also revoked, so that a later table with the same ID does not make it valid again.

The state machine checks a command's key too. A revocation is one entry and overtakes the rows of a file that the revoked key is sending.

## Observers

The strategy stage checked its observers whenever the reference data changed. If a logon and a revocation were committed together, the check ran
before the stage knew the logon, and never again. The same held for the removal of a strategy. An accepted logon is now checked as well.

## Limit

A replica learns a revocation from the journal. One that is cut off or rebuilding still gives that key its role and indexes until it catches up, but [not the group's state](bugs/status-to-revoked-key.md).
`RevocationScenarioTest` shows that the key then gets no journaled command and no later state.

`move-replica` and `force-join` exist for a replica without a quorum, which cannot know of a revocation. A revoked `operate` key could send them there.

| Option | Assessment |
|---|---|
| Refuse them without a quorum | Removes their purpose. |
| Read the gateway's file again | Helps only if the new file has reached the host that nothing could reach. |
| **A replica that is not caught up demands the cluster secret** | Built. Its holder can derive any key, so no revocation applies to it. The operator needs a gateway's host, or a copy of the secret. |

The proof is a connection with the highest key generation, so no message changed. The client uses it only after that refusal: a revoked key beside the secret
is still refused by a replica that knows of the revocation.

About 1 seed in 5,000 failed with `REVOKED_KEY`. The first guess was a restart after the announcement, which lasts only until the process ends; the check
now exempts that case, but the seed still failed. The replica had restarted before it, and ignored the announcement because it did not list that key yet.
It now records the revocation of any admin key.
