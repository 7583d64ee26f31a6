package com.rakestone.cli.admin;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import picocli.CommandLine;

/** {@code rakestone config}. */
@CommandLine.Command(
        name = "config",
        description = "Apply an edited configuration.",
        subcommands = ConfigCommand.Apply.class)
public final class ConfigCommand {

    @CommandLine.Command(
            name = "apply",
            description = "Journal the file's strategies, accounts, routes, capacities and keys.")
    static final class Apply extends ChangeCommand {
        Apply() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            if (!session.getStatus().isDayClosed()) {
                session.query(HaltTarget.FIRM, new Command.QueryTopology())
                        .results()
                        .forEach(this::requireNoRemoval);
            }
            GroupResults results = session.execute(
                    HaltTarget.FIRM, createOrigin(report), group -> new Command.ApplyTopology(group.buildTopology()));
            if (results.getExitCode() == ExitCodes.DONE) {
                // The command is idempotent, so it needs no stable command ID.
                Command applyKeys = new Command.ApplyKeys(GroupCommands.listKeys(configuration.get()));
                GroupResults keyResults = session.execute(HaltTarget.FIRM, generateOrigin(), group -> applyKeys);
                if (keyResults.getExitCode() != ExitCodes.DONE) {
                    return keyResults.reportOutcomes(report);
                }
                report.addValue("revoked_key_count", keyResults.results().get(0).affectedCount());
            }
            return results.reportOutcomes(report);
        }

        /** A move between groups looks like an addition to the new group, so no single group can refuse all of it. */
        private void requireNoRemoval(GroupResult result) {
            Topology current = result.getData(ResultData.CurrentTopology.class).topology();
            new GroupCommands(configuration.get(), result.groupId())
                    .findRemoval(current)
                    .ifPresent(removal -> {
                        throw new AdminException(
                                Outcome.REFUSED,
                                removal + " can leave group " + result.groupId()
                                        + " only after 'day close'; nothing was changed");
                    });
        }
    }
}
