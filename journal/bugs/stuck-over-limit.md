# `OVER_LIMIT` never ended after a cancel during a limit cut

**Found by.** Independent testing of the risk rules.

**Symptom.** A flat account stayed over its limit, also after a day roll, and `preflight` kept failing.

**Cause.** The review marks positions in steps, and their account last. A cancel in between reviewed its position only if the account was marked.

**Fix.** From version 4 a marked position suffices. The activation recounts the accounts that are over a limit, which ends an alarm that was already
stuck. The order path reads one more field of a row that it has loaded; that was not measured.

**Test.** `Version4CommandRulesTest.cancelDuringTheReviewOfACutEndsItsExcess`.
