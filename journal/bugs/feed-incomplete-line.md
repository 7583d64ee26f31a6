# `symbols feed` applied the partial last line of a killed producer

**Found by.** Independent testing of keys and bad input.

**Symptom.** `SYM1,100.00` arrived as `SYM1,1`, the reference price became 1, and an order over the limit was acked.

**Cause.** `readLine` returns a line without a terminator as any other, and has no bound on its length.

**Fix.** Such a line from a pipe is reported and skipped, as is any line of over 256 characters. A regular file may still lack its last line break.

**Test.** `GroupOutageCommandsTest.feedServesTheOtherGroupAndSymbolsThatAreAddedLater`.
