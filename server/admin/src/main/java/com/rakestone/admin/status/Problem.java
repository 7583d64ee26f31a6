package com.rakestone.admin.status;

/**
 * One reason why a group is not TRADING.
 *
 * @param nextStep what the operator does next; a placeholder in capitals stands for a value that is unknown here
 */
public record Problem(Severity severity, String description, String nextStep) {
    /** The most severe first. */
    public enum Severity {
        /** The cause of NOT_TRADING. */
        OUTAGE,

        /** Positions can be wrong, or orders are denied that no operator has halted. */
        CRITICAL,

        /** Trading continues, with less redundancy or with something to review. */
        WARNING,

        /** An operator's own decision. */
        INFO
    }
}
