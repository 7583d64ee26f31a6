package com.rakestone.admin;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.engine.api.CommandResult;
import java.util.Optional;

/**
 * The answer to one {@link AdminRequest}.
 *
 * @param message why the request was not done, or a remark for the operator; may be empty
 */
public record AdminReply(
        Outcome outcome, String message, Optional<ReplicaStatus> status, Optional<CommandResult> result) {

    /** The answer to a request whose {@link AdminRequest#changesMembership} is true, if its key may have been revoked. */
    public static final AdminReply SECRET_REQUIRED = ofRefusal(
            "the replica is not caught up, so it cannot tell whether the key is revoked; run the command on a host with cluster.secret");

    public static AdminReply ofStatus(ReplicaStatus status) {
        return new AdminReply(Outcome.DONE, "", Optional.of(status), Optional.empty());
    }

    public static AdminReply ofResult(CommandResult result) {
        Outcome outcome = switch (result.status()) {
            case APPLIED -> Outcome.DONE;
            case REFUSED -> Outcome.REFUSED;
            case INCOMPLETE -> Outcome.UNKNOWN;
        };
        return new AdminReply(outcome, result.detail(), Optional.empty(), Optional.of(result));
    }

    public static AdminReply ofMessage(Outcome outcome, String message) {
        return new AdminReply(outcome, message, Optional.empty(), Optional.empty());
    }

    public static AdminReply ofRefusal(String message) {
        return ofMessage(Outcome.REFUSED, message);
    }

    /** Returns the reply that makes the client retry, as when the replica is not or no longer the primary. */
    public static AdminReply ofUnknownOutcome(String message) {
        return ofMessage(Outcome.UNKNOWN, message);
    }
}
