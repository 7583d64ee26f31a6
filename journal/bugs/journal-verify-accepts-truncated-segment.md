# `journal verify` accepts a truncated or deleted last segment

Found by independent testing of the operator's tools.

**Symptom.** A journal that ended at index 742, beside a snapshot at 3,784, gave `intact: true`.

**Cause.** Nothing checked where the journal should end.

**Fix.** The last segment must reach the latest snapshot, must not end with its file while the spares are longer, and no segment number may be missing.

**Cost.** None measured. Zeros that replace the last blocks after the latest snapshot look like blocks that were never written.

**Test.** `JournalVerifierTest`.
