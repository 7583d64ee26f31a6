# Two lines of `drop-copy` had one identity

**Found** by independent testing of the drop copy's fixes. After a mistaken roll was corrected, an ack had the strategy, group, day and sequence of an earlier `DAY_CLOSED`, so a consumer would discard it as a duplicate.

**Cause.** Each opening of a date restarts its sequences.

**Fix.** `sequence` adds 10^12 for each earlier opening, which an observer's logon reports from version 4. A further key in the identity was rejected, because existing consumers would ignore it.

**Cost.** A consumer that checks for gaps sees one at the second opening. There, `sequence` differs from that of `events` by the offset.

**Test.** `DropCopyTest.linesOfADateThatIsOpenedTwiceHaveDistinctIdentities`.
