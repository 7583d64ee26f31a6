# A permission could be removed on an open day

**Found by.** Independent testing of the operator's tools.

**Symptom.** `drop-copy` then had fills of 10 for a position of 110.

**Cause.** The checks for removals covered sessions, routes and strategies, but not permissions.

**Fix.** `config apply` refuses it, and from version 4 so does the state machine. A removal on a closed day prevents `day reopen`. To stop a strategy
at once, use `halt` or `kill`.

**Test.** `Version4CommandRulesTest.permissionIsRemovedOnlyWithTheDay`.
