package com.rakestone.simulation.operator;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requires that a command works, or is refused with a reason. */
final class Outcomes {
    private static final Logger LOG = LoggerFactory.getLogger(Outcomes.class);

    private Outcomes() {}

    /** Returns the results of the groups in which {@code command} was done. */
    static List<GroupResult> listDoneResults(Supplier<List<GroupResult>> command) {
        try {
            return command.get().stream()
                    .filter(result -> isDone(result.outcome(), result.message()))
                    .toList();
        } catch (AdminException failure) {
            requireRefusal(failure.getOutcome(), Objects.toString(failure.getMessage(), ""));
            return List.of();
        }
    }

    private static boolean isDone(Outcome outcome, String message) {
        if (outcome != Outcome.DONE) {
            requireRefusal(outcome, message);
        }
        return outcome == Outcome.DONE;
    }

    private static void requireRefusal(Outcome outcome, String message) {
        LOG.info("{}: {}", outcome, message);
        if (outcome != Outcome.REFUSED || message.isBlank()) {
            throw new AssertionError(
                    "ADMIN_COMMAND: the outcome is " + outcome + " with the message '" + message + "'");
        }
    }
}
