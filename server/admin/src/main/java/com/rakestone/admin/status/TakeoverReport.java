package com.rakestone.admin.status;

/**
 * The steps of one takeover. Each duration starts where the previous one ends.
 *
 * @param wallClockTimeNs the Unix time at which this replica began to serve
 * @param detectionUs from the last contact with the previous primary until it was given up
 * @param electionUs the pre-vote, the epoch sync and the vote
 * @param epochStartUs until EpochStarted was committed and applied
 * @param reconciliationUs until every session was sending or journaled as down
 * @param inDoubtCount requests without a report in the journal when this replica began to serve
 * @param resentCount those of them that the venues had not received
 */
public record TakeoverReport(
        long epoch,
        long wallClockTimeNs,
        String reason,
        long detectionUs,
        long electionUs,
        long epochStartUs,
        long reconciliationUs,
        long inDoubtCount,
        long resentCount) {

    public long getTotalUs() {
        return detectionUs + electionUs + epochStartUs + reconciliationUs;
    }
}
