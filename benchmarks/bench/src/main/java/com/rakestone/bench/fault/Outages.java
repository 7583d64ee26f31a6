package com.rakestone.bench.fault;

import com.rakestone.bench.cluster.GatewayId;
import com.rakestone.checker.history.Exemption;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the periods in which the injected faults left a group no way to serve, so that no wait limit applies. */
public final class Outages {
    private Outages() {}

    /** Returns the periods in which two replicas of one group were both out of service. */
    public static List<Exemption> findExemptions(List<FaultRecord> records, ClusterConfiguration configuration) {
        List<Absence> absences = records.stream()
                .filter(record -> record.fault().action().removesReplica()
                        || record.targets().size() > 1)
                .flatMap(record -> record.targets().stream().map(target -> new Absence(target, record)))
                .toList();
        List<Exemption> exemptions = new ArrayList<>();
        for (int index = 0; index < absences.size(); index++) {
            Absence later = absences.get(index);
            for (Absence earlier : absences.subList(0, index)) {
                findOverlap(earlier, later, configuration).ifPresent(exemptions::add);
            }
        }
        return exemptions;
    }

    private static Optional<Exemption> findOverlap(Absence first, Absence second, ClusterConfiguration configuration) {
        int groupId = first.gateway().groupId();
        long startTimeNs =
                Math.max(first.record().injectionTimeNs(), second.record().injectionTimeNs());
        long endTimeNs = Math.min(first.getEndTimeNs(), second.getEndTimeNs());
        if (first.gateway().equals(second.gateway())
                || groupId != second.gateway().groupId()
                || startTimeNs >= endTimeNs) {
            return Optional.empty();
        }
        List<SessionConfiguration> sessions = configuration.getSessionsOfGroup(groupId);
        String cause = Stream.of(first, second)
                .map(absence -> absence.record().fault().action().name())
                .distinct()
                .collect(Collectors.joining(" and "));
        return Optional.of(new Exemption(
                startTimeNs, endTimeNs, sessions.size() == 1 ? sessions.get(0).venue() : "", cause));
    }

    private record Absence(GatewayId gateway, FaultRecord record) {
        /** A gateway that never rejoins is exempt only until the undo. */
        long getEndTimeNs() {
            return record.rejoinTimesNs().getOrDefault(gateway, record.undoTimeNs());
        }
    }
}
