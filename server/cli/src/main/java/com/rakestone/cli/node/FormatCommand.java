package com.rakestone.cli.node;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.InitialCommands;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.certificates.CertificateIssuer;
import com.rakestone.cli.node.NewReplicaOptions.Target;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.ReferenceFiles;
import com.rakestone.gateway.GatewayProcess;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rakestone format}. */
@Command(
        name = "format",
        description =
                "Create the data directories of a new group, and any missing keys and certificates; with --replica, only if there is no cluster secret. Never use it to replace a lost disk: an empty replica rebuilds itself.")
public final class FormatCommand extends ReportingCommand {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    @Mixin
    final NewReplicaOptions replicas = new NewReplicaOptions();

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = replicas.configuration.get();
        List<Target> targets = selectTargets(cluster);
        targets.forEach(FormatCommand::requireNoData);
        requireUnusedGroupIds(cluster, targets);
        ReferenceFiles files = ReferenceFiles.read(cluster);
        report.addValue("symbols", files.symbols().size());
        LimitTable limits = files.limits();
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

    /**
     * A group with an initial ID starts with the file's accounts and an open day. If the running groups no longer list
     * it, they hold the state of those accounts.
     */
    private static void requireUnusedGroupIds(ClusterConfiguration cluster, List<Target> targets) {
        KeyDirectory keys = new KeyDirectory(cluster);
        Set<Integer> groupIds = targets.stream()
                .map(target -> target.identity().groupId())
                .collect(Collectors.toCollection(TreeSet::new));
        Optional<ClusterSecret> secret = keys.findClusterSecret();
        if (secret.isEmpty()
                || cluster.adminKeys().isEmpty()
                || groupIds.size() == cluster.groups().size()) {
            return;
        }
        groupIds.removeAll(keys.loadAddedGroupIds());
        if (groupIds.isEmpty()) {
            return;
        }
        AdminKeyConfiguration key = cluster.adminKeys().get(0);
        Credential credential = secret.get()
                .deriveCredential(new Principal(key.role().getConnectionRole(), key.id(), key.keyGeneration()));
        try (AdminClient client = new AdminClient(cluster, credential, AdminClient.createTransport(cluster))) {
            client.getStatus(STATUS_TIMEOUT)
                    .streamPrimaryEngines()
                    .filter(engine -> engine.tradingDay() != 0
                            && !engine.registeredGroupIds().isEmpty())
                    .flatMap(engine -> groupIds.stream()
                            .filter(groupId -> !engine.registeredGroupIds().contains(groupId)))
                    .findFirst()
                    .ifPresent(groupId -> {
                        throw new AdminException(
                                Outcome.REFUSED,
                                "group " + groupId
                                        + " was removed from this cluster; give the added group an unused ID; nothing was changed");
                    });
        }
    }

    private static void requireNoData(Target target) {
        if (Files.isDirectory(target.dataDirectory()) && Storage.hasData(new FileSystemDisk(target.dataDirectory()))) {
            throw new AdminException(
                    Outcome.REFUSED, target.dataDirectory() + " already holds data; nothing was changed");
        }
    }
}
