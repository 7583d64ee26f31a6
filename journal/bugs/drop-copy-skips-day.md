# `drop-copy --follow` skipped a trading day

**Found** by independent testing of the clients. Paused across two rolls, it printed two fills of three, without a message.

**Cause.** It took "not retained" for a normal end of the day.

**Fix.** After each day it asks for the current and then the retained day. If the latter is new, it prints both and fails, because earlier days may be missing. That costs two logons for each roll. `events --day` likewise fails if its day is dropped during the replay.

**Test.** `DropCopyTest.missedDayWithTradingIsPrintedAndReported`.
