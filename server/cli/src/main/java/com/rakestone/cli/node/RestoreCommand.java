package com.rakestone.cli.node;

import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.gateway.Backup;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.transport.ClusterSecret;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone restore}. */
@Command(
        name = "restore",
        description =
                "Create the data directories of a lost group from a backup. One lost replica needs none: it rebuilds itself.")
public final class RestoreCommand extends ReportingCommand {
    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(
            names = "--replica",
            paramLabel = "ID",
            description = "Only this replica. By default all three, for a group on one host.")
    @Nullable
    Integer replicaId;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The output of the backup command.")
    Path backupDirectory = Path.of("");

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = configuration.get();
        Backup.requireRestorableLayout(cluster);
        int groupId = groupOption.selectGroup(cluster).id();
        ClusterSecret secret = new KeyDirectory(cluster).loadClusterSecret();
        IntStream replicaIds = replicaId == null
                ? IntStream.range(0, GroupConfiguration.REPLICA_COUNT)
                : IntStream.of(GroupConfiguration.checkReplicaId(replicaId));
        List<GatewayIdentity> targets = replicaIds
                .mapToObj(id -> new GatewayIdentity(cluster, secret, groupId, id))
                .toList();
        for (GatewayIdentity target : targets) {
            OutputFiles.requireEmptyDirectory(target.getReplica().dataDirectory());
            // The restored group uses the indexes after the backup again, so its archives would mix with the old ones.
            cluster.gateway()
                    .findArchiveDirectory(groupId, target.replicaId())
                    .ifPresent(OutputFiles::requireEmptyDirectory);
        }
        Backup backup = Backup.openBackup(backupDirectory, cluster.clusterId(), groupId);
        report.addValue("journal_index", backup.getSnapshot().position().index());
        Table table = report.addTable("replicas", "group", "replica", "data_directory");
        for (GatewayIdentity target : targets) {
            backup.restoreReplica(target);
            table.addRow(
                    groupId,
                    target.replicaId(),
                    target.getReplica().dataDirectory().toString());
        }
        return ExitCodes.DONE;
    }
}
