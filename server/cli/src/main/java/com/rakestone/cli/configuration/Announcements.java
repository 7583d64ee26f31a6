package com.rakestone.cli.configuration;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.config.Address;
import com.rakestone.engine.api.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Tells every running gateway of a change directly, and reports those that did not confirm it. */
record Announcements(AdminSession session, Report report) {
    /** A frozen gateway delays the command by this long. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    void announceMove(int groupId, int replicaId) {
        List<Address> addresses =
                session.configuration().getGroup(groupId).getReplica(replicaId).getAddresses();
        sendRequest(
                new AdminRequest.AnnounceMove(groupId, replicaId, addresses),
                (result, targetId) ->
                        result.outcome() == Outcome.DONE || (result.groupId() == groupId && targetId == replicaId),
                "keeps the old addresses until it restarts or the command is repeated");
    }

    /** A refusal counts as a confirmation: the replica knows that the sender's own key is among the revoked ones. */
    void announceRevocations(List<Command.RevokeKeys> revocations) {
        sendRequest(
                new AdminRequest.AnnounceRevocations(revocations),
                (result, targetId) -> result.outcome() != Outcome.UNKNOWN,
                "accepts a revoked admin key until it catches up");
    }

    private void sendRequest(AdminRequest request, BiPredicate<GroupResult, Integer> isConfirmed, String consequence) {
        List<String> lines = new ArrayList<>();
        session.client().sendToEveryReplica(request, TIMEOUT).forEach((groupId, results) -> {
            for (int replicaId = 0; replicaId < results.size(); replicaId++) {
                if (!isConfirmed.test(results.get(replicaId), replicaId)) {
                    lines.add("replica %d of group %d %s: %s"
                            .formatted(
                                    replicaId,
                                    groupId,
                                    consequence,
                                    results.get(replicaId).message()));
                }
            }
        });
        if (!lines.isEmpty()) {
            report.addValue("unconfirmed_replicas", lines);
        }
    }
}
