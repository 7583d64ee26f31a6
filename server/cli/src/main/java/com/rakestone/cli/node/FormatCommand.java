package com.rakestone.cli.node;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.InitialCommands;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.certificates.CertificateIssuer;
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
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rakestone format}. */
@Command(
        name = "format",
        description =
                "Create the data directories of a new group, and any missing keys and certificates; with --replica, only if there is no cluster secret. Never use it to replace a lost disk: an empty replica rebuilds itself.")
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

        writeKeys(cluster, report);
        replicas.createReplicas(
                targets, report, identity -> GatewayProcess.format(cluster, identity.groupId(), identity.replicaId()));
        return ExitCodes.DONE;
    }

    /** A host that has the secret and formats one replica is a gateway's, and must not get the other hosts' keys. */
    private void writeKeys(ClusterConfiguration cluster, Report report) {
        KeyDirectory keys = new KeyDirectory(cluster);
        List<Path> writtenFiles = new ArrayList<>();
        if (replicas.replicaId == null || Files.notExists(keys.getClusterSecretFile())) {
            writtenFiles.addAll(new CertificateIssuer(cluster).issueCertificates());
            writtenFiles.addAll(keys.generateKeys(new SecureRandom()));
        }
        report.addValue("written_keys", writtenFiles.size());
        if (replicas.replicaId != null && !writtenFiles.isEmpty()) {
            report.addValue(
                    "next_step",
                    cluster.keyDirectory() + " now has every key of a new cluster. Move it to an operator's host, and "
                            + "give each gateway host cluster.secret and its TLS files before you format the others");
        }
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
