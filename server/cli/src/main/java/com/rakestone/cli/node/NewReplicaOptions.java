package com.rakestone.cli.node;

import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.gateway.Backup;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.gateway.GatewayOptions;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.transport.ClusterSecret;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select the replicas whose data directories a command creates. */
final class NewReplicaOptions {
    record Target(ReplicaIdentity identity, Path dataDirectory) {}

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(
            names = "--replica",
            paramLabel = "ID",
            description = "Only this replica. By default every voter, for a group on one host.")
    @Nullable
    Integer replicaId;

    List<Target> selectTargets(GroupConfiguration group) {
        IntStream replicaIds = replicaId == null
                ? IntStream.range(0, group.replicas().size())
                : IntStream.of(group.checkReplicaId(replicaId));
        return replicaIds
                .mapToObj(id -> new Target(
                        new ReplicaIdentity(configuration.get().clusterId(), group.id(), id),
                        group.getReplica(id).dataDirectory()))
                .toList();
    }

    /** Runs {@code creator} for each target, deletes the sync marker of its former data, and reports it. */
    void createReplicas(List<Target> targets, Report report, Consumer<ReplicaIdentity> creator) {
        Table table = report.addTable("replicas", "group", "replica", "data_directory");
        for (Target target : targets) {
            ReplicaIdentity identity = target.identity();
            creator.accept(identity);
            SyncMarker.deleteFile(configuration.get().gateway().witnessDirectory(), identity);
            table.addRow(
                    identity.groupId(),
                    identity.replicaId(),
                    target.dataDirectory().toString());
        }
    }

    /** As {@link #selectTargets}, and refuses a directory that has any file. */
    List<Target> selectEmptyTargets(GroupConfiguration group) {
        List<Target> targets = selectTargets(group);
        targets.forEach(target -> OutputFiles.requireEmptyDirectory(target.dataDirectory()));
        return targets;
    }

    void restoreReplicas(List<Target> targets, Backup backup, Report report) {
        ClusterConfiguration cluster = configuration.get();
        ClusterSecret secret = new KeyDirectory(cluster).loadClusterSecret();
        report.addValue("journal_index", backup.getLastPosition().index());
        report.addValue(
                "next_step",
                "start the gateways; the group stays halted until 'confirm-restore', and 'status' lists what to check first");
        Instant restoreTime = Instant.now();
        createReplicas(
                targets,
                report,
                identity -> backup.restoreReplica(
                        Backup.ReplicaDisks.create(cluster, identity.groupId(), identity.replicaId()), identity,
                        GatewayOptions.create(new GatewayIdentity(
                                                cluster, secret, identity.groupId(), identity.replicaId()))
                                        .storage(),
                                restoreTime));
    }
}
