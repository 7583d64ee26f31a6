package com.rakestone.fix;

/** Received bytes are not a message of this session, so the rest of the connection cannot be trusted. */
public final class GarbledMessageException extends Exception {
    private static final long serialVersionUID = 1;

    public GarbledMessageException(String problem) {
        super(problem, null, false, false);
    }
}
