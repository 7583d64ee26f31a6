package com.rakestone.cli.inspect;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.GroupOption;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.storage.metadata.MetadataStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select one replica's files. */
public final class DataOptions {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A data directory, or a directory of archives.")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--archive-dir",
            paramLabel = "DIRECTORY",
            description = "With --dir: the replica's archives, if they are elsewhere.")
    @Nullable
    Path archiveDirectory;

    @Option(
            names = "--replica",
            paramLabel = "ID",
            description = "Instead of --dir: the directories of this replica in the configuration.")
    @Nullable
    Integer replicaId;

    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    public Disk openDataDisk() {
        rejectIgnoredOptions();
        if (dataDirectory == null) {
            return openReplicaDirectory(
                    getGroup(), getGroup().getReplica(getReplicaId()).dataDirectory());
        }
        Disk disk = new FileSystemDisk(dataDirectory);
        groupOption
                .findGroupId()
                .ifPresent(groupId -> OfflineJournalReader.requireGroup(disk, OptionalLong.empty(), groupId));
        return disk;
    }

    /** Replicas of different groups can have the same path on their hosts. */
    private Disk openReplicaDirectory(GroupConfiguration group, Path directory) {
        Disk disk = new FileSystemDisk(directory);
        OfflineJournalReader.requireGroup(
                disk, OptionalLong.of(configuration.get().clusterId()), group.id());
        return disk;
    }

    /** Returns how many journals {@link #openJournals} returns. */
    int countJournals() {
        return dataDirectory != null
                ? 1
                : groupOption.selectGroups(configuration.get()).size();
    }

    /** Returns whether {@link #openJournals} stands for the whole cluster, although the configuration lacks the group. */
    boolean omitsRemovedGroup(int groupId) {
        return dataDirectory == null
                && groupOption.findGroupId().isEmpty()
                && configuration.get().groups().stream().noneMatch(group -> group.id() == groupId);
    }

    public Disk openArchiveDisk() {
        Optional<Path> directory = dataDirectory == null
                ? configuration.get().gateway().findArchiveDirectory(getGroup().id(), getReplicaId())
                : Optional.ofNullable(archiveDirectory);
        return directory.<Disk>map(FileSystemDisk::new).orElseGet(this::openDataDisk);
    }

    /** Opens the selected replica or, without --dir and --replica, every replica whose directory exists. */
    List<GroupJournal> openJournals() {
        rejectIgnoredOptions();
        if (dataDirectory != null) {
            int groupId = groupOption.findGroupId().orElse(GroupJournal.UNKNOWN_GROUP);
            return List.of(new GroupJournal(groupId, List.of(new ReplicaJournal(openDataDisk(), openArchiveDisk()))));
        }
        return groupOption.selectGroups(configuration.get()).stream()
                .map(this::openJournal)
                .toList();
    }

    private GroupJournal openJournal(GroupConfiguration group) {
        int voterCount = readVoterCount(group);
        List<Integer> replicaIds = replicaId != null ? List.of(replicaId) : listLocalReplicaIds(group, voterCount);
        // Replicas on separate hosts can have the same path, which is one copy on this host.
        Map<Path, List<Disk>> archivesByDirectory = new LinkedHashMap<>();
        replicaIds.forEach(id -> {
            List<Disk> archives = archivesByDirectory.computeIfAbsent(
                    group.getReplica(id).dataDirectory(), directory -> new ArrayList<>());
            configuration
                    .get()
                    .gateway()
                    .findArchiveDirectory(group.id(), id)
                    .filter(Files::isDirectory)
                    .ifPresent(directory -> archives.add(new FileSystemDisk(directory)));
        });
        List<ReplicaJournal> replicas = new ArrayList<>();
        archivesByDirectory.forEach((directory, archives) -> {
            Disk disk = openReplicaDirectory(group, directory);
            replicas.add(new ReplicaJournal(disk, archives.isEmpty() ? List.of(disk) : archives));
        });
        return new GroupJournal(group.id(), replicas, replicaIds.stream().anyMatch(group::isLearner) ? 1 : voterCount);
    }

    /** Returns the count of the latest voter set that a directory on this host has stored. */
    private static int readVoterCount(GroupConfiguration group) {
        int storedCount = group.replicas().stream()
                .map(ReplicaConfiguration::dataDirectory)
                .filter(Files::isDirectory)
                .map(directory ->
                        MetadataStore.inspect(new FileSystemDisk(directory)).members())
                .reduce(MemberTable.EMPTY, MemberTable::mergeWith)
                .getVoterCount();
        return storedCount == 0 ? group.replicas().size() : storedCount;
    }

    /** Returns the voters whose directories are on this host or, without any, the first other member. */
    private static List<Integer> listLocalReplicaIds(GroupConfiguration group, int voterCount) {
        List<Integer> localIds = IntStream.range(0, group.countMembers())
                .filter(id -> Files.isDirectory(group.getReplica(id).dataDirectory()))
                .boxed()
                .toList();
        List<Integer> voterIds = localIds.stream().filter(id -> id < voterCount).toList();
        return voterIds.isEmpty() ? localIds.stream().limit(1).toList() : voterIds;
    }

    private void rejectIgnoredOptions() {
        if (dataDirectory == null && archiveDirectory != null) {
            throw new InvalidInputException("--archive-dir " + archiveDirectory + " needs --dir");
        }
        if (dataDirectory != null && replicaId != null) {
            throw new InvalidInputException(
                    "--dir " + dataDirectory + " and --replica " + replicaId + " exclude each other");
        }
    }

    private GroupConfiguration getGroup() {
        if (replicaId == null) {
            throw new InvalidInputException("--dir or --replica is required");
        }
        return groupOption.selectGroup(configuration.get());
    }

    private int getReplicaId() {
        return Objects.requireNonNull(replicaId);
    }
}
