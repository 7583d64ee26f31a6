package com.rakestone.cli.node;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.node.NewReplicaOptions.Target;
import com.rakestone.config.Address;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.Backup;
import com.rakestone.replication.Quorum;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Wakeups;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.journal.ContiguousJournal;
import com.rakestone.storage.metadata.Exclusion;
import com.rakestone.storage.metadata.MetadataStore;
import com.rakestone.storage.snapshot.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone promote}: a backup of everything that a learner holds, and a restore of it. See journal/promotion.md. */
@Command(
        name = "promote",
        description =
                "Make a learner's site the group, after the loss of its voters. Run it on the stopped learner's host, with the new site's file as --config.")
public final class PromoteCommand extends ReportingCommand {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    @Mixin
    final NewReplicaOptions replicas = new NewReplicaOptions();

    @Option(
            names = "--former-config",
            required = true,
            paramLabel = "FILE",
            description = "The configuration that lists the learner and the lost voters.")
    Path formerFile = Path.of("");

    @Option(names = "--learner", required = true, paramLabel = "ID", description = "The learner on this host.")
    int learnerId;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIRECTORY",
            description = "A new or empty directory, for the backup that the other hosts restore.")
    Path outputDirectory = Path.of("");

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration former = ClusterConfiguration.read(formerFile);
        GroupConfiguration group = replicas.groupOption.selectGroup(replicas.configuration.get());
        requireSuccessor(former, group);
        List<Target> targets = replicas.selectEmptyTargets(group);
        OutputFiles.requireEmptyDirectory(outputDirectory);
        ReplicaIdentity learner = new ReplicaIdentity(former.clusterId(), group.id(), learnerId);
        Disk disk = new FileSystemDisk(
                former.getGroup(group.id()).getReplica(learnerId).dataDirectory());
        if (!MetadataStore.exists(disk)) {
            throw new InvalidInputException(disk + " holds no data of learner " + learnerId);
        }
        try (Disk.Lock lock = disk.lock()) {
            requireNotSuperseded(disk, learner);
            replicas.restoreReplicas(targets, writeBackup(former, learner, report), report);
        }
        List<String> unfencedVenues = former.getSessionsOfGroup(group.id()).stream()
                .map(session -> former.getVenue(session.venue()))
                .filter(venue -> venue.protocol() != VenueProtocolName.SIMULATED)
                .map(venue -> venue.name())
                .distinct()
                .toList();
        if (!unfencedVenues.isEmpty()) {
            report.addValue(
                    "fence_at_venues",
                    "venues " + unfencedVenues
                            + " know no epochs; have them replace the logon credentials, or the former site can log on again");
        }
        return ExitCodes.DONE;
    }

    private void requireSuccessor(ClusterConfiguration former, GroupConfiguration group) {
        Path file = replicas.configuration.getFile();
        if (former.clusterId() != replicas.configuration.get().clusterId()) {
            throw new InvalidInputException("%s has cluster_id %d, but %s has %d"
                    .formatted(file, replicas.configuration.get().clusterId(), formerFile, former.clusterId()));
        }
        GroupConfiguration formerGroup = former.getGroup(group.id());
        if (!formerGroup.isLearner(learnerId)) {
            throw new InvalidInputException("--learner " + learnerId + " is a voter in " + formerFile);
        }
        List<Address> lostAddresses = formerGroup.replicas().stream()
                .map(ReplicaConfiguration::replicationAddress)
                .toList();
        if (!group.fencedAddresses().containsAll(lostAddresses)) {
            throw new InvalidInputException(
                    "group %d in %s must list the new site's replicas, and fence the lost ones: fenced_addresses = %s"
                            .formatted(
                                    group.id(),
                                    file,
                                    lostAddresses.stream()
                                            .map(address -> "\"" + address + "\"")
                                            .collect(Collectors.joining(", ", "[", "]"))));
        }
    }

    private static void requireNotSuperseded(Disk disk, ReplicaIdentity learner) {
        try (MetadataStore metadata = MetadataStore.open(disk, learner, Wakeups.NONE)) {
            if (metadata.get().exclusion() == Exclusion.SUPERSEDED) {
                throw createRefusal(
                        "the group has already moved to another site, which has fenced learner " + learner.replicaId());
            }
        }
    }

    private Backup writeBackup(ClusterConfiguration former, ReplicaIdentity learner, Report report) {
        Backup.ReplicaDisks source = Backup.ReplicaDisks.create(former, learner.groupId(), learnerId);
        Snapshot snapshot = Backup.findSnapshot(source.data(), 0).orElse(null);
        ContiguousJournal tail = new ContiguousJournal(source.data(), source.archives(), Backup.getPosition(snapshot));
        long lastIndex = tail.getLastPosition().index();
        if (lastIndex == 0) {
            throw createRefusal("learner " + learnerId + " has received no entry");
        }
        requireLostGroup(former, learner.groupId(), lastIndex);
        Backup backup = Backup.writeBackup(
                FileSystemDisk.create(outputDirectory),
                source,
                snapshot,
                lastIndex,
                learner,
                EventStoreOptions.defaults());
        report.addValue("last_epoch", tail.getLastPosition().epoch());
        if (tail.getLastWallClockTimeNs() != 0) {
            report.addValue(
                    "last_entry_time",
                    Instant.EPOCH.plusNanos(tail.getLastWallClockTimeNs()).toString());
        }
        report.addValue(
                "may_be_missing",
                "every entry from index " + (lastIndex + 1) + "; the state includes all earlier ones");
        if (!tail.getProblems().isEmpty() || backup.hasJournalGap()) {
            report.addValue(
                    "warning",
                    "the learner's journal is damaged, so it may have received later entries, and the audit trail may have a gap "
                            + tail.getProblems());
        }
        return backup;
    }

    /** A member that answers may still trade, or hold entries that the promotion would discard. */
    private void requireLostGroup(ClusterConfiguration former, int groupId, long lastIndex) {
        List<ReplicaStatus> survivors;
        try (AdminClient client = AdminClient.open(former, AdminRole.VIEW)) {
            survivors = client.getStatus(STATUS_TIMEOUT).groups().stream()
                    .filter(group -> group.groupId() == groupId)
                    .flatMap(group -> group.replicas().stream())
                    .filter(ReplicaStatus::isReachable)
                    .toList();
        }
        Quorum quorum = new Quorum(GroupStatus.countVoters(
                survivors, former.getGroup(groupId).replicas().size()));
        List<Integer> voterIds = survivors.stream()
                .map(ReplicaStatus::replicaId)
                .filter(quorum::isVoter)
                .toList();
        if (voterIds.size() >= quorum.getSize()) {
            throw createRefusal("replicas " + voterIds + " answer, and are a quorum; repair that group, or stop them");
        }
        for (ReplicaStatus survivor : survivors) {
            if (survivor.isPrimary() || survivor.replication().isCaughtUp()) {
                throw createRefusal("replica " + survivor.replicaId() + " still has a primary");
            }
            if (survivor.journal().commitIndex() > lastIndex) {
                throw createRefusal("replica %d has committed index %d, but learner %d ends at %d; %s"
                        .formatted(
                                survivor.replicaId(),
                                survivor.journal().commitIndex(),
                                learnerId,
                                lastIndex,
                                !former.getGroup(groupId).isLearner(survivor.replicaId())
                                        ? "run the learner until it has copied the rest"
                                        : "promote that learner"));
            }
        }
    }

    private static AdminException createRefusal(String reason) {
        return new AdminException(Outcome.REFUSED, reason + "; nothing was changed");
    }
}
