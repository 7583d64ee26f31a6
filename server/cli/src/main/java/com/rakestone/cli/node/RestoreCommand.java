package com.rakestone.cli.node;

import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.node.NewReplicaOptions.Target;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.gateway.Backup;
import java.nio.file.Path;
import java.util.List;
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
    final NewReplicaOptions replicas = new NewReplicaOptions();

    @Option(
            names = "--from",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The output of backup or promote.")
    Path backupDirectory = Path.of("");

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = replicas.configuration.get();
        GroupConfiguration group = replicas.groupOption.selectGroup(cluster);
        List<Target> targets = replicas.selectEmptyTargets(group);
        replicas.restoreReplicas(targets, Backup.openBackup(backupDirectory, cluster.clusterId(), group.id()), report);
        return ExitCodes.DONE;
    }
}
