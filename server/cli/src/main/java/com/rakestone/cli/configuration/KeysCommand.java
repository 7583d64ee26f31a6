package com.rakestone.cli.configuration;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.certificates.CertificateIssuer;
import com.rakestone.config.KeyDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone keys}. */
@CommandLine.Command(
        name = "keys",
        description = "Issue or revoke keys and TLS certificates.",
        subcommands = {
            KeysCommand.Init.class,
            KeysCommand.Issue.class,
            KeysRevokeCommand.class,
            KeysCommand.AddCa.class,
            KeysCommand.RetireCa.class
        })
public final class KeysCommand {

    @CommandLine.Command(
            name = "init",
            description =
                    "Create a new cluster's secret, keys, CA and certificates. Run it once, on a host that is no gateway.")
    static final class Init extends ReportingCommand {
        @Mixin
        final ConfigurationOption configuration = new ConfigurationOption();

        @Override
        protected int buildReport(Report report) {
            KeyDirectory keys = new KeyDirectory(configuration.get());
            if (Files.exists(keys.getClusterSecretFile())) {
                throw new AdminException(
                        Outcome.REFUSED, keys.getClusterSecretFile() + " already exists; use 'rakestone keys issue'");
            }
            CertificateIssuer issuer = new CertificateIssuer(configuration.get());
            List<Path> writtenFiles = new ArrayList<>(issuer.issueCertificates());
            writtenFiles.addAll(keys.generateKeys(new SecureRandom()));
            reportFiles(writtenFiles, report);
            issuer.reportCertificates(report);
            return ExitCodes.DONE;
        }
    }

    @CommandLine.Command(
            name = "issue",
            description =
                    "Write each configured key and certificate that is missing, outdated or near its expiry. Needs the cluster secret.")
    static final class Issue extends ReportingCommand {
        @Mixin
        final ConfigurationOption configuration = new ConfigurationOption();

        @Option(names = "--renew", description = "Replace every generated certificate and its key. Needs ca.key.")
        boolean isRenewal;

        @Override
        protected int buildReport(Report report) {
            KeyDirectory keys = new KeyDirectory(configuration.get());
            var unused = keys.loadClusterSecret(); // A host without it, such as a strategy's, must not get a CA.
            CertificateIssuer issuer = new CertificateIssuer(configuration.get());
            List<Path> writtenFiles =
                    new ArrayList<>(isRenewal ? issuer.renewCertificates() : issuer.issueCertificates());
            writtenFiles.addAll(keys.issueKeys());
            reportFiles(writtenFiles, report);
            issuer.reportCertificates(report);
            return ExitCodes.DONE;
        }
    }

    @CommandLine.Command(
            name = "add-ca",
            description = "Add a new CA to ca.crt, and issue with it from now on. The other CAs stay trusted.")
    static final class AddCa extends ReportingCommand {
        @Mixin
        final ConfigurationOption configuration = new ConfigurationOption();

        @Override
        protected int buildReport(Report report) {
            reportFiles(new CertificateIssuer(configuration.get()).addAuthority(), report);
            report.addValue("next_step", "copy ca.crt to every host and client, then run rakestone keys issue --renew");
            return ExitCodes.DONE;
        }
    }

    @CommandLine.Command(name = "retire-ca", description = "Remove every generated CA but the newest from ca.crt.")
    static final class RetireCa extends ReportingCommand {
        @Mixin
        final ConfigurationOption configuration = new ConfigurationOption();

        @Override
        protected int buildReport(Report report) {
            report.addValue("retired", new CertificateIssuer(configuration.get()).retireAuthorities());
            report.addValue("next_step", "once every server has its renewed certificate, copy ca.crt everywhere");
            return ExitCodes.DONE;
        }
    }

    static void reportFiles(List<Path> writtenFiles, Report report) {
        report.addValue(
                "written_keys", writtenFiles.stream().map(Path::toString).toList());
    }
}
