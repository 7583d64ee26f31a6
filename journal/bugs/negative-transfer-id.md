# Half of a moved account's busts made `config apply` and the position commands fail

**Found by.** Independent testing of the fixes to commands and limits.

**Symptom.** They exited with 2, `command ID ... is not positive`, and the bust was never booked. The fix in
[bust-during-move.md](bust-during-move.md) had introduced it; no release had it.

**Cause.** The transfer ID was a signed hash, and served as a command ID. The one hash in the tests was positive.

**Fix.** The ID has 52 bits of the hash, plus 1.

**Test.** `Version4CommandRulesTest.everyTransferIdIsAValidCommandId`.
