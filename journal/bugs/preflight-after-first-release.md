# `preflight` never passed after the upgrade from 0.1.0

**Found by.** Independent testing of the operator's tools.

**Symptom.** It asked for `config apply`, which changed nothing. While version 2 was active, it failed without any check.

**Cause.** Sessions of 0.1.0 have no journaled address while they use the one in the gateways' files, and `preflight` compared addresses. It also sent a query of version 3.

**Fix.** It ignores the address of such a session, and omits the symbols under version 2.

**Test.** `GoldenClusterTest`.
