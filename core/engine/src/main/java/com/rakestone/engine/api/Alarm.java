package com.rakestone.engine.api;

/** A condition that needs an operator. */
public record Alarm(Kind kind, String detail) {
    /** Ends the detail of a restore's alarm. */
    public static final String RESTORE_SUFFIX = "then run 'confirm-restore'";

    /** Is in that detail while a session is paused until its operator repeats a lost 'day open'. */
    public static final String UNOPENED_DATES = "has reports of the unopened dates";

    /** Ends the detail of an alarm for an execution that awaits its transfer to another group. */
    public static final String TRANSFER_SUFFIX = "'config apply' books it";

    /** Is part of the detail of a cold start's alarm. */
    public static final String COLD_START_WAIT = "strategies wait for 'accept-journal' or an answer from ";

    /**
     * A break ends after {@link Command.ResyncSessions}, the next three kinds and RECONCILIATION_NEEDED with
     * {@link Command.ClearBreaks}, and the others with their cause.
     */
    public enum Kind {
        VENUE_BREAK,
        MALFORMED_ENTRY,
        PREVIOUS_DAY_EXECUTION,
        MOVED_ACCOUNT_EXECUTION,
        OVER_LIMIT,
        SESSION_DOWN,
        LOW_DISK_SPACE,
        HISTORY_IN_DOUBT,
        RECONCILIATION_NEEDED,
        LOW_CAPACITY
    }

    /** A restore has no kind of its own, which earlier builds could not read. */
    public boolean isUnconfirmedRestore() {
        return kind == Kind.HISTORY_IN_DOUBT && detail.endsWith(RESTORE_SUFFIX);
    }

    public boolean isWaitForLostDay() {
        return isUnconfirmedRestore() && detail.contains(UNOPENED_DATES);
    }

    public boolean isColdStartWait() {
        return kind == Kind.HISTORY_IN_DOUBT && detail.contains(COLD_START_WAIT);
    }
}
