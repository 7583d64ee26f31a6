package com.rakestone.engine.api;

/** A condition that needs an operator. */
public record Alarm(Kind kind, String detail) {
    /**
     * A break ends after {@link Command.ResyncSessions}, the next three kinds with {@link Command.ClearBreaks}, and the
     * others with their cause.
     */
    public enum Kind {
        VENUE_BREAK,
        MALFORMED_ENTRY,
        PREVIOUS_DAY_EXECUTION,
        MOVED_ACCOUNT_EXECUTION,
        OVER_LIMIT,
        SESSION_DOWN,
        LOW_DISK_SPACE,
        HISTORY_IN_DOUBT
    }
}
