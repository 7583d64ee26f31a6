# Retries with `--command-id` were refused

**Found by.** Independent testing of the operator's tools.

**Symptom.** A repeated `positions set` after a fill, `config apply` after a removal, and `day open` after a reopening each reported `REFUSED`.

**Cause.** The fingerprint covered arguments that the command had derived from state, which the first attempt or a fill had changed.

**Fix.** From version 4 a position load carries the hash of the operator's input, the three ways to open a day share a fingerprint, and a topology's
omits the addresses of removed sessions. A retry that spans the activation is refused as another command.

**Test.** `Version4CommandRulesTest.retryIsRecognizedAlthoughItsDerivedArgumentsDiffer`.
