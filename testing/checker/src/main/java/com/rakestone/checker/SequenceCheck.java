package com.rakestone.checker;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;

/** Checks the sequence, journal index and journal time of one strategy's events from one group. */
final class SequenceCheck {
    private final StrategyContext context;
    private long lastSequence;
    private long lastJournalIndex;
    private long lastJournalTimeNs = Long.MIN_VALUE;

    SequenceCheck(StrategyContext context) {
        this.context = context;
    }

    void checkEvent(EventRow row) {
        Event event = row.event;
        boolean mayStartAnywhere = lastSequence == 0 && context.run().metadata.partialDay();
        if (event.sequence != lastSequence + 1 && !mayStartAnywhere) {
            addViolation(Check.SEQUENCE, row, "expected sequence " + (lastSequence + 1));
        }
        if (event.journalIndex < lastJournalIndex) {
            addViolation(
                    Check.JOURNAL_ORDER, row, "journal_index " + event.journalIndex + " follows " + lastJournalIndex);
        }
        if (event.journalTimeNs < lastJournalTimeNs) {
            addViolation(
                    Check.JOURNAL_ORDER,
                    row,
                    "journal_time_ns " + event.journalTimeNs + " follows " + lastJournalTimeNs);
        }
        lastSequence = event.sequence;
        lastJournalIndex = event.journalIndex;
        lastJournalTimeNs = event.journalTimeNs;
    }

    private void addViolation(Check check, EventRow row, String problem) {
        context.addViolation(check, row.event.clientOrderId, row.event + " from group " + row.groupId + ": " + problem);
    }
}
