package com.rakestone.bench.report;

import com.rakestone.bench.support.Io;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.result.SessionActivity;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueProtocolName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The keys of report.json that describe the cluster and its epochs.
 *
 * @param fileSystem the type of the file system that holds the journals
 * @param epochChanges the epochs whose first venue logon was during the run, summed over the groups. A FIX or OUCH logon
 *     has no epoch, so with those venues it is how far the gateways' own epochs rose.
 */
record ClusterReport(
        String durability,
        String layout,
        String tls,
        int groups,
        int cores,
        String fileSystem,
        long epochChanges,
        long fencedMessages,
        long refusedLogons) {
    static ClusterReport create(ClusterObservations observations, SessionActivity sessions) {
        ClusterConfiguration configuration = observations.configuration();
        RunMetadata run = observations.run();
        Path dataDirectory = configuration.groups().get(0).getReplica(0).dataDirectory();
        return new ClusterReport(
                configuration.durability().toString(),
                configuration.deriveLayout().toString(),
                configuration.tls().toString(),
                configuration.groups().size(),
                Runtime.getRuntime().availableProcessors(),
                Io.call(() -> Files.getFileStore(dataDirectory)).type(),
                configuration.venues().stream().anyMatch(venue -> venue.protocol() != VenueProtocolName.SIMULATED)
                        ? observations.epochIncrease()
                        : configuration.groups().stream()
                                .mapToLong(group ->
                                        countEpochChanges(configuration.getSessionsOfGroup(group.id()), sessions, run))
                                .sum(),
                sessions.fencedCount(),
                sessions.refusedLogonCount());
    }

    private static long countEpochChanges(
            List<SessionConfiguration> groupSessions, SessionActivity sessions, RunMetadata run) {
        Map<Long, Long> firstLogonTimesByEpoch = sessions.logons().stream()
                .filter(logon -> groupSessions.stream().anyMatch(session -> session.id() == logon.sessionId()))
                .collect(Collectors.toMap(SessionActivity.Logon::epoch, SessionActivity.Logon::timeNs, Math::min));
        return firstLogonTimesByEpoch.values().stream()
                .filter(timeNs -> timeNs >= run.startTimeNs() && timeNs <= run.endTimeNs())
                .count();
    }
}
