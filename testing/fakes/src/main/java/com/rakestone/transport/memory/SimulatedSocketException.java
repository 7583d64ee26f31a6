package com.rakestone.transport.memory;

import java.io.IOException;

/** An injected socket error. It has no stack trace, since a simulation raises thousands. */
final class SimulatedSocketException extends IOException {
    private static final long serialVersionUID = 1;

    SimulatedSocketException(String message) {
        super(message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
