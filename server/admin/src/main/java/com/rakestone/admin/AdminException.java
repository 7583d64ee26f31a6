package com.rakestone.admin;

/** A request to a cluster was refused, or its outcome is unknown. */
public final class AdminException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Outcome outcome;

    public AdminException(Outcome outcome, String message) {
        super(message);
        this.outcome = outcome;
    }

    public Outcome getOutcome() {
        return outcome;
    }
}
