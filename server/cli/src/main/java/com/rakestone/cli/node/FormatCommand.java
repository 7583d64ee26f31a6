package com.rakestone.cli.node;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.InitialCommands;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.node.NewReplicaOptions.Target;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.SymbolsFile;
import com.rakestone.gateway.GatewayProcess;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rakestone format}. */
@Command(
        name = "format",
        description =
                "Create the data directories of a new group, and any missing keys. Never use it to replace a lost disk: an empty replica rebuilds itself.")
public final class FormatCommand extends ReportingCommand {
    @Mixin
    final NewReplicaOptions replicas = new NewReplicaOptions();

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = replicas.configuration.get();
        List<Target> targets = selectTargets(cluster);
        targets.forEach(FormatCommand::requireNoData);
        report.addValue("symbols", SymbolsFile.read(cluster.symbolsFile()).size());
        LimitTable limits = LimitsFile.read(cluster.limitsFile());
        report.addValue("accounts", limits.accounts().size());
        InitialCommands.validateCommands(cluster, limits);

        KeyDirectory keys = new KeyDirectory(cluster);
        List<Path> keyFiles = keys.generateKeys(new SecureRandom());
        report.addValue("written_keys", keyFiles.size());
        if (replicas.replicaId != null && keyFiles.contains(keys.getClusterSecretFile())) {
            report.addValue(
                    "next_step",
                    "copy " + keys.getClusterSecretFile() + " to the other gateway hosts before formatting them");
        }
        replicas.createReplicas(
                targets, report, identity -> GatewayProcess.format(cluster, identity.groupId(), identity.replicaId()));
        return ExitCodes.DONE;
    }

    private List<Target> selectTargets(ClusterConfiguration cluster) {
        List<GroupConfiguration> groups = replicas.replicaId == null
                ? replicas.groupOption.selectGroups(cluster)
                : List.of(replicas.groupOption.selectGroup(cluster));
        return groups.stream()
                .flatMap(group -> replicas.selectTargets(group).stream())
                .toList();
    }

    private static void requireNoData(Target target) {
        if (Files.isDirectory(target.dataDirectory()) && Storage.hasData(new FileSystemDisk(target.dataDirectory()))) {
            throw new AdminException(
                    Outcome.REFUSED, target.dataDirectory() + " already holds data; nothing was changed");
        }
    }
}
