package com.rakestone.cli.node;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.SymbolsFile;
import com.rakestone.gateway.GatewayProcess;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.metadata.SyncMarker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone format}. */
@Command(
        name = "format",
        description =
                "Create the data directories of a new group, and any missing keys. Never use it to replace a lost disk: an empty replica rebuilds itself.")
public final class FormatCommand extends ReportingCommand {
    private record Target(int groupId, int replicaId, Path dataDirectory) {}

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(
            names = "--replica",
            paramLabel = "ID",
            description = "Only this replica. By default every replica, for a cluster on one host.")
    @Nullable
    Integer replicaId;

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = configuration.get();
        List<Target> targets = selectTargets(cluster);
        targets.forEach(FormatCommand::requireNoData);
        report.addValue("symbols", SymbolsFile.read(cluster.symbolsFile()).size());
        report.addValue(
                "accounts", LimitsFile.read(cluster.limitsFile()).accounts().size());

        KeyDirectory keys = new KeyDirectory(cluster);
        List<Path> keyFiles = keys.generateKeys(new SecureRandom());
        report.addValue("written_keys", keyFiles.size());
        if (replicaId != null && keyFiles.contains(keys.getClusterSecretFile())) {
            report.addValue(
                    "next_step",
                    "copy " + keys.getClusterSecretFile() + " to the other gateway hosts before formatting them");
        }
        Table table = report.addTable("replicas", "group", "replica", "data_directory");
        for (Target target : targets) {
            GatewayProcess.format(cluster, target.groupId(), target.replicaId());
            SyncMarker.deleteFile(
                    cluster.gateway().witnessDirectory(),
                    new ReplicaIdentity(cluster.clusterId(), target.groupId(), target.replicaId()));
            table.addRow(
                    target.groupId(), target.replicaId(), target.dataDirectory().toString());
        }
        return ExitCodes.DONE;
    }

    private List<Target> selectTargets(ClusterConfiguration cluster) {
        if (replicaId != null) {
            return List.of(createTarget(groupOption.selectGroup(cluster), replicaId));
        }
        return groupOption.selectGroups(cluster).stream()
                .flatMap(group ->
                        IntStream.range(0, GroupConfiguration.REPLICA_COUNT).mapToObj(id -> createTarget(group, id)))
                .toList();
    }

    private static Target createTarget(GroupConfiguration group, int replicaId) {
        return new Target(group.id(), replicaId, group.getReplica(replicaId).dataDirectory());
    }

    private static void requireNoData(Target target) {
        if (Files.isDirectory(target.dataDirectory()) && Storage.hasData(new FileSystemDisk(target.dataDirectory()))) {
            throw new AdminException(
                    Outcome.REFUSED, target.dataDirectory() + " already holds data; nothing was changed");
        }
    }
}
