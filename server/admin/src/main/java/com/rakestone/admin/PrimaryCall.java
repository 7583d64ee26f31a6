package com.rakestone.admin;

import com.rakestone.admin.status.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to a group's primary until it is done or refused. It keeps asking the other replicas for their role
 * meanwhile, so a primary that freezes delays the request only until the next election.
 */
final class PrimaryCall implements Call {
    private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long NEXT_PAGE_PROBE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final AdminRequest request;
    private final List<Candidate> candidates;
    private @Nullable AdminReply finalReply;
    private @Nullable AdminLink answeringLink;
    private boolean wasSent;

    PrimaryCall(List<AdminLink> links, AdminRequest request, long nowNs) {
        this.request = request;
        candidates = links.stream().map(link -> new Candidate(link, nowNs)).toList();
    }

    /**
     * Sends {@code request} without a probe to the replica that has just answered {@code previous}. The others are probed only
     * if it is slow, because a status of hundreds of sessions costs more than a page of a query.
     */
    PrimaryCall(PrimaryCall previous, AdminRequest request, long nowNs) {
        this(
                previous.candidates.stream().map(candidate -> candidate.link).toList(),
                request,
                nowNs + NEXT_PAGE_PROBE_DELAY_NS);
        candidates.stream()
                .filter(candidate -> candidate.link == previous.answeringLink)
                .forEach(Candidate::sendRequest);
    }

    @Override
    public boolean poll(long nowNs) {
        for (Candidate candidate : candidates) {
            if (finalReply == null) {
                candidate.poll(nowNs);
            }
        }
        return finalReply != null || candidates.stream().allMatch(Candidate::hasRefused);
    }

    @Override
    public AdminReply getReply() {
        if (finalReply != null) {
            return finalReply;
        }
        Optional<Candidate> refusingCandidate =
                candidates.stream().filter(Candidate::hasRefused).findFirst();
        if (refusingCandidate.isPresent() && !wasSent) {
            return refusingCandidate.get().lastFailure;
        }
        for (int replicaId = 0; replicaId < candidates.size(); replicaId++) {
            String reason = candidates.get(replicaId).primaryReason;
            if (reason != null) {
                return AdminReply.ofUnknownOutcome(
                        "the primary, replica " + replicaId + ", has not completed the request: " + reason);
            }
        }
        String details = IntStream.range(0, candidates.size())
                .mapToObj(replicaId -> "replica " + replicaId + ": "
                        + candidates.get(replicaId).lastFailure.message())
                .collect(Collectors.joining("; "));
        return AdminReply.ofUnknownOutcome("no primary answered (" + details + ")");
    }

    /** Alternates between probing one replica's role and, if it is the primary, sending the request. */
    private final class Candidate {
        private final AdminLink link;
        private AdminReply lastFailure = AdminReply.ofUnknownOutcome("no reply");

        /** Why the request was incomplete at this replica, while every later probe has found it to be the primary. */
        private @Nullable String primaryReason;

        private boolean isProbing;
        private long nextProbeTimeNs;

        Candidate(AdminLink link, long nowNs) {
            this.link = link;
            nextProbeTimeNs = nowNs;
        }

        boolean hasRefused() {
            return lastFailure.outcome() == Outcome.REFUSED;
        }

        void poll(long nowNs) {
            if (!link.isAwaitingReply() && nowNs - nextProbeTimeNs >= 0) {
                link.send(new AdminRequest.GetStatus());
                isProbing = true;
            }
            AdminReply reply = link.poll(nowNs);
            if (reply == null) {
                return;
            }
            nextProbeTimeNs = nowNs + PROBE_INTERVAL_NS;
            if (!isProbing) {
                primaryReason = reply.message();
            } else if (reply.status().filter(ReplicaStatus::isPrimary).isEmpty()) {
                primaryReason = null;
            }
            if (isProbing && reply.status().isPresent()) {
                onRole(reply.status().get().role());
            } else if (isProbing || reply.outcome() == Outcome.UNKNOWN) {
                lastFailure = reply;
            } else {
                finalReply = reply;
                answeringLink = link;
            }
        }

        private void onRole(ReplicaStatus.Role role) {
            lastFailure = AdminReply.ofUnknownOutcome("role is " + role);
            if (role == ReplicaStatus.Role.PRIMARY) {
                sendRequest();
            }
        }

        private void sendRequest() {
            link.send(request);
            isProbing = false;
            wasSent = true;
        }
    }
}
