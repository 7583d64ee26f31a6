# `journal verify` skips damage where two files hold the same entries

Found by independent testing of the operator's tools.

**Symptom.** After `day close`, an inverted byte in the new archive, or in the archived part of the segment, gave `intact: true`.

**Cause.** `OfflineJournalReader` reads each index from only one file.

**Fix.** `JournalVerifier` reads every file on its own, and each archive through its end mark. A first attempt still passed one segment with an inverted byte,
probably in a block's padding, which no checksum covers. So it also checks that the padding is zero.

**Cost.** The command reads the journal twice. Archives have no checksum of their compressed bytes, so a flipped bit that decompresses to the same entries is not reported.

**Test.** `JournalVerifierTest`.
