package com.rakestone.fuzz;

import org.junit.jupiter.api.function.Executable;

final class ExpectedFailures {
    private ExpectedFailures() {}

    /** Runs {@code action}, which may throw only the documented exception. */
    static void allowFailure(Class<? extends Exception> expectedType, Executable action) {
        try {
            action.execute();
        } catch (Throwable failure) {
            if (!expectedType.isInstance(failure)) {
                throw new AssertionError("expected success or " + expectedType.getSimpleName(), failure);
            }
        }
    }
}
