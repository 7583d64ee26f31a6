package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Continues a change of the voters at each of the client's repetitions, and journals only the first one of an epoch. */
final class VoterChanges {
    private record JournaledChange(
            long epoch, AdminRequest.ChangeVoters request, CompletableFuture<AdminReply> record) {}

    private final GatewayControl control;
    private final CommandSubmitter submitter;

    /** Only the admin thread uses it. No later change is in the journal while its epoch lasts. */
    private @Nullable JournaledChange latestChange;

    /** The replication thread sets it to a change that is complete, so that the engine answers the next retry. */
    private volatile @Nullable JournaledChange completedChange;

    VoterChanges(GatewayControl control, CommandSubmitter submitter) {
        this.control = control;
        this.submitter = submitter;
    }

    /** Requires {@link CommandSubmitter#isPrimary}. The outcome is unknown until the change is complete. */
    CompletableFuture<AdminReply> continueChange(AdminRequest.ChangeVoters request, KeyIdentity key) {
        JournaledChange change = journalOnce(request, key);
        return change.record()
                .thenCompose(record -> record.outcome() != Outcome.DONE
                        ? CompletableFuture.completedFuture(record)
                        : control.changeVoters(request.voterCount()).thenApply(reply -> {
                            if (!reply.isAccepted()) {
                                return AdminReply.ofUnknownOutcome(reply.message());
                            }
                            completedChange = change;
                            return record;
                        }));
    }

    private JournaledChange journalOnce(AdminRequest.ChangeVoters request, KeyIdentity key) {
        long epoch = control.getPrimaryEpoch();
        JournaledChange change = latestChange;
        if (change == null || change.epoch() != epoch || !change.request().equals(request) || !isInProgress(change)) {
            Command record = new Command.RecordVoterChange(request.voterCount());
            change = new JournaledChange(
                    epoch, request, submitter.submitCommand(request.origin(), Optional.of(key), record));
            latestChange = change;
        }
        return change;
    }

    private boolean isInProgress(JournaledChange change) {
        return !change.equals(completedChange)
                && change.record().isDone()
                && change.record().join().outcome() == Outcome.DONE;
    }
}
