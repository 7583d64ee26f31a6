package com.rakestone.cli.configuration;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.cli.admin.GroupResults;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.toml.Toml;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.sbe.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** {@code rakestone keys revoke}. */
@CommandLine.Command(
        name = "revoke",
        description =
                "Revoke a key, raise its key_generation in the configuration, and write the new key if the cluster secret is present.")
final class KeysRevokeCommand extends ChangeCommand {
    static final class KeyOptions {
        @Option(names = "--strategy", paramLabel = "ID", description = "The key of this strategy.")
        int strategyId;

        @Option(names = "--admin", paramLabel = "NAME", description = "The admin key with this name.")
        @Nullable
        String adminName;
    }

    /** A key as this host knows it, and the JSON pointer of its table in the configuration, which a removed strategy lacks. */
    private record LocalKey(KeyIdentity identity, @Nullable String jsonPointer) {}

    @ArgGroup(multiplicity = "1")
    KeyOptions key = new KeyOptions();

    KeysRevokeCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        LocalKey localKey = findLocalKey(configuration.get());
        KeyIdentity identity = localKey.identity();
        session.scopedRequests().readJournals();
        GroupResults results = session.execute(HaltTarget.FIRM, createOrigin(report), new Command.ReplaceKey(identity));
        // The new key is valid whether or not the old one was revoked, so it is also written if the outcome is unknown.
        OptionalInt newGeneration = results.results().stream()
                .filter(result -> result.outcome() != Outcome.REFUSED)
                .mapToInt(result ->
                        result.outcome() == Outcome.DONE ? (int) result.affectedCount() : identity.generation() + 1)
                .max();
        if (newGeneration.isEmpty()) {
            return results.reportOutcomes(report);
        }
        int generation = newGeneration.getAsInt();
        List<GroupResult> finalResults = results.results().stream()
                .map(result -> raiseGeneration(session, result, identity.withGeneration(generation)))
                .toList();
        if (key.adminName != null && finalResults.stream().anyMatch(result -> result.outcome() == Outcome.DONE)) {
            new Announcements(session, report)
                    .announceRevocations(List.of(new Command.RevokeKeys(identity.role(), identity.id(), generation)));
        }
        report.addValue("key_generation", generation);
        if (localKey.jsonPointer() == null) {
            RemovedStrategyKeys.reissueObserverKeys(
                    configuration.get(),
                    List.of(new Command.RevokeKeys(identity.role(), identity.id(), generation)),
                    report);
            return new GroupResults(finalResults).reportOutcomes(report);
        }
        Toml.updateKey(configuration.getFile(), localKey.jsonPointer(), "key_generation", generation);
        KeyDirectory keys = new KeyDirectory(ClusterConfiguration.read(configuration.getFile()));
        if (Files.isReadable(keys.getClusterSecretFile())) {
            // Only this key, because the host may be a gateway's, which must not collect the others.
            KeysCommand.reportFiles(keys.issueKeys(listKeyFiles(keys)::contains), report);
        }
        return new GroupResults(finalResults).reportOutcomes(report);
    }

    /** Repeats the revocation in a group that had not seen a generation that another group revoked. */
    private GroupResult raiseGeneration(AdminSession session, GroupResult result, KeyIdentity replacement) {
        if (result.outcome() != Outcome.DONE || result.affectedCount() == replacement.generation()) {
            return result;
        }
        Command command = new Command.ReplaceKey(replacement.withGeneration(replacement.generation() - 1));
        return session.client()
                .sendToPrimaries(Map.of(result.groupId(), new AdminRequest.Execute(generateOrigin(), command)), timeout)
                .get(0);
    }

    private List<Path> listKeyFiles(KeyDirectory keys) {
        return key.adminName != null
                ? List.of(keys.getAdminKeyFile(key.adminName))
                : List.of(keys.getStrategyKeyFile(key.strategyId), keys.getObserverKeyFile(key.strategyId));
    }

    private LocalKey findLocalKey(ClusterConfiguration cluster) {
        KeyDirectory keys = new KeyDirectory(cluster);
        if (key.adminName != null) {
            AdminKeyConfiguration admin = cluster.getAdminKey(key.adminName);
            int generation = Math.max(admin.keyGeneration(), readGeneration(keys, keys.getAdminKeyFile(admin.name())));
            return new LocalKey(
                    new KeyIdentity(admin.role().getConnectionRole(), admin.id(), generation, admin.name()),
                    "/admin_keys/" + cluster.adminKeys().indexOf(admin));
        }
        int observerGeneration = readGeneration(keys, keys.getObserverKeyFile(key.strategyId));
        if (observerGeneration > 0 && RemovedStrategyKeys.isRemoved(cluster, key.strategyId)) {
            return new LocalKey(new KeyIdentity(Role.STRATEGY, key.strategyId, observerGeneration, ""), null);
        }
        StrategyConfiguration strategy = cluster.getStrategy(key.strategyId);
        int generation =
                Math.max(strategy.keyGeneration(), readGeneration(keys, keys.getStrategyKeyFile(strategy.id())));
        return new LocalKey(
                new KeyIdentity(Role.STRATEGY, strategy.id(), generation, ""),
                "/strategies/" + cluster.strategies().indexOf(strategy));
    }

    /** Returns 0 for a file that is missing or damaged, which must not prevent a revocation. */
    private static int readGeneration(KeyDirectory keys, Path file) {
        try {
            return keys.loadKey(file).getPrincipal().keyGeneration();
        } catch (InvalidInputException unusable) {
            return 0;
        }
    }
}
