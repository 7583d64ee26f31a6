package com.rakestone.cli;

import com.rakestone.admin.Outcome;

/** The exit codes of every command. When results differ, the highest code applies. */
public final class ExitCodes {
    public static final int DONE = 0;

    /** The request was refused, or a promise was broken. */
    public static final int REFUSED = 1;

    public static final int BAD_INPUT = 2;

    /** The cluster is unreachable, or the outcome is unknown. */
    public static final int UNKNOWN_OUTCOME = 3;

    private ExitCodes() {}

    public static int fromOutcome(Outcome outcome) {
        return switch (outcome) {
            case DONE -> DONE;
            case REFUSED -> REFUSED;
            case UNKNOWN -> UNKNOWN_OUTCOME;
        };
    }
}
