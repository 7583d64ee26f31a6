package com.rakestone.legacy.v4.engine.admin;

import com.rakestone.legacy.v4.engine.api.CommandResult;

/** Ends a command during its validation, before it has changed anything. It never leaves the engine. */
final class CommandRefusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String detail;

    private final CommandResult.Status status;

    CommandRefusal(String detail) {
        this(detail, CommandResult.Status.REFUSED);
    }

    private CommandRefusal(String detail, CommandResult.Status status) {
        super(detail, null, false, false);
        this.detail = detail;
        this.status = status;
    }

    /** Returns a refusal that makes the admin client send the command again. */
    static CommandRefusal ofTemporary(String detail) {
        return new CommandRefusal(detail, CommandResult.Status.INCOMPLETE);
    }

    CommandResult.Status getStatus() {
        return status;
    }

    String getDetail() {
        return detail;
    }
}
