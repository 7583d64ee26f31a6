package com.rakestone.cli.configuration;

import com.rakestone.cli.Report;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.KeyDirectory;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.Role;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A removed strategy's keys are revoked, so a drop copy needs a new observer key for its retained events and late busts. */
final class RemovedStrategyKeys {
    private RemovedStrategyKeys() {}

    static boolean isRemoved(ClusterConfiguration configuration, int strategyId) {
        return configuration.strategies().stream().noneMatch(strategy -> strategy.id() == strategyId);
    }

    /** Writes only files that this host already has. A failure is reported, because the revocations are in force. */
    static void reissueObserverKeys(
            ClusterConfiguration configuration, List<Command.RevokeKeys> revocations, Report report) {
        KeyDirectory keys = new KeyDirectory(configuration);
        List<Path> writtenFiles = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (Command.RevokeKeys revocation : revocations) {
            int strategyId = revocation.principalId();
            try {
                if (revocation.role() == Role.STRATEGY
                        && isRemoved(configuration, strategyId)
                        && keys.reissueObserverKey(strategyId, revocation.minGeneration())) {
                    writtenFiles.add(keys.getObserverKeyFile(strategyId));
                }
            } catch (InvalidInputException | UncheckedIOException failure) {
                failures.add("drop-copy cannot read removed strategy " + strategyId + " until 'config apply' replaces "
                        + keys.getObserverKeyFile(strategyId) + ": " + failure.getMessage());
            }
        }
        if (!writtenFiles.isEmpty()) {
            KeysCommand.reportFiles(writtenFiles.stream().distinct().toList(), report);
        }
        if (!failures.isEmpty()) {
            report.addValue("unwritten_keys", failures.stream().distinct().toList());
        }
    }
}
