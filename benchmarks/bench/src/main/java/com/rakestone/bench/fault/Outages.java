package com.rakestone.bench.fault;

import com.rakestone.bench.cluster.GatewayId;
import com.rakestone.checker.history.Exemption;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.SessionConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the periods in which the injected faults left a group no way to serve, so that no wait limit applies. */
public final class Outages {
    private Outages() {}

    /** Returns the periods in which a majority of one group's voters was out of service. */
    public static List<Exemption> findExemptions(List<FaultRecord> records, ClusterConfiguration configuration) {
        List<Absence> absences = records.stream()
                .filter(record -> record.fault().action().removesReplica()
                        || record.targets().size() > 1)
                .flatMap(record -> record.targets().stream().map(target -> new Absence(target, record)))
                .toList();
        List<Exemption> exemptions = new ArrayList<>();
        for (GroupConfiguration group : configuration.groups()) {
            List<SessionConfiguration> sessions = configuration.getSessionsOfGroup(group.id());
            String venue = sessions.size() == 1 ? sessions.get(0).venue() : "";
            List<Absence> voterAbsences = absences.stream()
                    .filter(absence -> absence.gateway().groupId() == group.id()
                            && !group.isLearner(absence.gateway().replicaId()))
                    .toList();
            findOverlaps(List.of(), voterAbsences, group.replicas().size() / 2 + 1)
                    .forEach(overlap -> exemptions.add(createExemption(overlap, venue)));
        }
        return exemptions;
    }

    /** Returns every way to extend {@code overlap} with {@code candidates} to the simultaneous absence of {@code gatewayCount} gateways. */
    private static List<List<Absence>> findOverlaps(List<Absence> overlap, List<Absence> candidates, int gatewayCount) {
        if (overlap.size() == gatewayCount) {
            return List.of(overlap);
        }
        List<List<Absence>> overlaps = new ArrayList<>();
        for (int index = 0; index < candidates.size(); index++) {
            Absence candidate = candidates.get(index);
            if (overlap.stream().allMatch(candidate::overlapsOnOtherGateway)) {
                overlaps.addAll(findOverlaps(
                        Stream.concat(overlap.stream(), Stream.of(candidate)).toList(),
                        candidates.subList(index + 1, candidates.size()),
                        gatewayCount));
            }
        }
        return overlaps;
    }

    private static Exemption createExemption(List<Absence> overlap, String venue) {
        return new Exemption(
                overlap.stream().mapToLong(Absence::getStartTimeNs).max().orElseThrow(),
                overlap.stream().mapToLong(Absence::getEndTimeNs).min().orElseThrow(),
                venue,
                overlap.stream()
                        .map(absence -> absence.record().fault().action().name())
                        .distinct()
                        .collect(Collectors.joining(" and ")));
    }

    private record Absence(GatewayId gateway, FaultRecord record) {
        boolean overlapsOnOtherGateway(Absence other) {
            return !gateway.equals(other.gateway)
                    && Math.max(getStartTimeNs(), other.getStartTimeNs())
                            < Math.min(getEndTimeNs(), other.getEndTimeNs());
        }

        long getStartTimeNs() {
            return record.injectionTimeNs();
        }

        /** A gateway that never rejoins is exempt only until the undo. */
        long getEndTimeNs() {
            return record.rejoinTimesNs().getOrDefault(gateway, record.undoTimeNs());
        }
    }
}
