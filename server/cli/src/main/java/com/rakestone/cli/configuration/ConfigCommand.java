package com.rakestone.cli.configuration;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.SessionSettingsChange;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.cli.admin.GroupResults;
import com.rakestone.config.AdminRole;
import com.rakestone.config.KeyDirectory;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone config}. */
@CommandLine.Command(
        name = "config",
        description = "Check or apply an edited configuration.",
        subcommands = {ConfigCheckCommand.class, ConfigCommand.Apply.class})
public final class ConfigCommand {

    @CommandLine.Command(
            name = "apply",
            description =
                    "Journal the file's strategies, accounts, routes, capacities and keys, and reload the FIX settings.")
    static final class Apply extends ChangeCommand {
        @Option(
                names = "--abandon-group",
                paramLabel = "ID",
                description =
                        "Let the file omit this group, which is stopped for good. The halts, limits and positions of its accounts are lost.")
        Set<Integer> abandonedGroupIds = new TreeSet<>();

        @Option(
                names = "--abandon-account",
                paramLabel = "NAME",
                description =
                        "Accept that no group or several groups hold this account. It keeps only the halts, limits and positions that its group in the file has.")
        Set<String> abandonedAccounts = new TreeSet<>();

        Apply() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            CommandOrigin origin = createOrigin(report);
            SessionSettingsChange settingsChange = new SessionSettingsChange(session.createRequests(origin));
            KeyDirectory keys = new KeyDirectory(configuration.get());
            Set<Integer> recordedIds = keys.loadRemovedSessionIds();
            ConfigurationChange change = new ConfigurationChange(
                    session.createRequests(origin).withRemovedSessions(recordedIds),
                    abandonedGroupIds,
                    abandonedAccounts);
            Set<Integer> removedIds = change.collectRemovedSessionIds();
            if (!recordedIds.containsAll(removedIds)) {
                recordRemovedSessions(keys, removedIds, report);
            }
            GroupResults results = new GroupResults(change.applyChange(origin));
            if (results.getExitCode() == ExitCodes.DONE) {
                List<String> notes = settingsChange.applyChange();
                if (!notes.isEmpty()) {
                    report.addValue("fix_settings", String.join("; ", notes));
                }
                // The command is idempotent, so it needs no stable command ID.
                Command applyKeys = new Command.ApplyKeys(GroupCommands.listKeys(configuration.get()));
                GroupResults keyResults = session.execute(HaltTarget.FIRM, generateOrigin(), applyKeys);
                if (keyResults.getExitCode() != ExitCodes.DONE) {
                    report.addValue(
                            "warning",
                            "the strategies, accounts, routes and capacities are applied, but the keys are not in every group; the change is incomplete until 'config apply' is repeated");
                    keyResults.reportOutcomes(report);
                    return ExitCodes.UNKNOWN_OUTCOME;
                }
                report.addValue("revoked_key_count", keyResults.results().get(0).affectedCount());
                List<Command.RevokeKeys> revocations = queryRevocations(session);
                if (keyResults.results().stream().anyMatch(result -> result.affectedCount() > 0)) {
                    new Announcements(session, report).announceRevocations(revocations);
                }
                RemovedStrategyKeys.reissueObserverKeys(configuration.get(), revocations, report);
            }
            return results.reportOutcomes(report);
        }

        /** A mounted key directory can be read-only, which must not prevent the removal of a lost group. */
        private static void recordRemovedSessions(KeyDirectory keys, Set<Integer> sessionIds, Report report) {
            try {
                keys.saveRemovedSessionIds(sessionIds);
            } catch (UncheckedIOException failure) {
                report.addValue(
                        "unrecorded_sessions",
                        failure.getMessage() + ", so a restore would not know of the removed sessions " + sessionIds
                                + "; take a backup of every group now");
            }
        }

        private static List<Command.RevokeKeys> queryRevocations(AdminSession session) {
            return session.query(HaltTarget.FIRM, new Command.QueryGroupState()).results().stream()
                    .filter(result -> result.outcome() == Outcome.DONE)
                    .flatMap(result -> result.getData(ResultData.GroupState.class).revocations().stream())
                    .distinct()
                    .toList();
        }
    }
}
