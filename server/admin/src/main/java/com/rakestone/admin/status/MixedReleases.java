package com.rakestone.admin.status;

import com.rakestone.protocol.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds replicas of one group that refuse each other, because their releases have no version in common. */
final class MixedReleases {
    private MixedReleases() {}

    static Optional<Problem> findProblem(List<ReplicaStatus> replicas) {
        Map<Integer, VersionRange> versionsByReplica = new TreeMap<>();
        replicas.forEach(replica -> replica.replication()
                .versions()
                .ifPresent(versions -> versionsByReplica.put(replica.replicaId(), versions.supported())));
        boolean isMixed = versionsByReplica.values().stream()
                .anyMatch(range -> !versionsByReplica.values().stream().allMatch(range::overlaps));
        return isMixed
                ? Optional.of(new Problem(
                        Problem.Severity.WARNING,
                        "replicas refuse each other, because they support no common version: " + versionsByReplica,
                        "start the same release on every replica; see docs/upgrading.md"))
                : Optional.empty();
    }
}
