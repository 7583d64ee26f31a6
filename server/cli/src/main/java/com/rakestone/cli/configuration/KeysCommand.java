package com.rakestone.cli.configuration;

import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.config.KeyDirectory;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** {@code rakestone keys}. */
@CommandLine.Command(
        name = "keys",
        description = "Issue or revoke keys.",
        subcommands = {KeysCommand.Issue.class, KeysRevokeCommand.class})
public final class KeysCommand {

    @CommandLine.Command(
            name = "issue",
            description = "Write each configured key that is missing or outdated. Needs the cluster secret.")
    static final class Issue extends ReportingCommand {
        @Mixin
        final ConfigurationOption configuration = new ConfigurationOption();

        @Override
        protected int buildReport(Report report) {
            issueKeys(new KeyDirectory(configuration.get()), report);
            return ExitCodes.DONE;
        }
    }

    static void issueKeys(KeyDirectory keys, Report report) {
        report.addValue(
                "written_keys", keys.issueKeys().stream().map(Path::toString).toList());
    }
}
