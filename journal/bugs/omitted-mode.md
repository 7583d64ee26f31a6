# `limits apply` ended reduce-only mode

**Found by.** Independent testing of the risk rules and of upgrades.

**Symptom.** A file without `reduce_only` ended that mode if the command began during an outage, or came from release 0.2.0.

**Cause.** Only the command checked for omitted modes, and it took an unanswered query for a group without modes.

**Fix.** From version 4 the state machine refuses the file. The command still checks first, so that no group applies what another refuses, and sends
nothing to a group whose limits it could not read. That covers version 3, except for older commands. The cost is one pass over the accounts.

**Test.** `Version4CommandRulesTest.fileWithoutAnEnabledModeIsRefused` and `PartialCommandScenarioTest.groupWhoseLimitsCannotBeReadKeepsItsMode`.
