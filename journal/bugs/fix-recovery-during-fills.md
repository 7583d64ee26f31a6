# A takeover never finished while the venue kept filling

**Found by:** independent testing of the FIX session layer.

**Symptom:** With stock QuickFIX/J at 10,000 fills/s and a round trip of 20 ms, a cancel arrived 22 to 27 s after a crash, once the fills had stopped.

**Cause:** The state machine discards each message above a gap. The venue writes new reports between those of a resend, so each resend left another gap.
A capture of the connection also showed that QuickFIX/J reorders and drops single messages while two threads write, so a long resend is never complete.

**Fix:** `ReorderBuffer` keeps up to 32,768 messages above a gap, and journals them again in sequence. A ResendRequest ends before the first kept number, and a skipped
number is requested at once. A gap fill that covers a kept message is split around it. The state machine still checks every number. The cancel then arrived after 653, 849 and 466 ms, at a load average near 60 on 32 cores.

**Failed attempts:** A queue that kept only rising numbers took 10.6 and 4.1 s. A buffer for any number, with open-ended ResendRequests, took 4.6 and 5.9 s: each resend dropped further messages.

**Cost:** Up to 8 MiB of direct memory for each session that has had a gap. A new report above a gap is journaled twice.

**Test:** `FixAdapterTest.messagesBetweenThoseOfAResendAreJournaledAgainInSequence`, `eachSkippedNumberOfAResendIsRevealedOnce`, and `ReorderBufferTest`.
