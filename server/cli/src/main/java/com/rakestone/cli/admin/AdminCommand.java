package com.rakestone.cli.admin;

import com.rakestone.admin.AdminClient;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.config.AdminRole;
import com.rakestone.config.KeyDirectory;
import com.rakestone.transport.Credential;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that uses the gateways' admin ports. */
public abstract class AdminCommand extends ReportingCommand {
    @Mixin
    protected final ConfigurationOption configuration = new ConfigurationOption();

    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "The admin key. By default, the lowest sufficient one in the key directory.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "The timeout of each request (default: 10; for status, 0.7).")
    protected Duration timeout = Duration.ofSeconds(10);

    private final AdminRole requiredRole;

    protected AdminCommand(AdminRole requiredRole) {
        this.requiredRole = requiredRole;
    }

    /** Adds the results to {@code report} and returns the exit code. */
    protected abstract int runRequests(AdminSession session, Report report);

    Optional<Long> findRetriedCommandId() {
        return Optional.empty();
    }

    @Override
    protected final int buildReport(Report report) {
        try (AdminClient client = openClient()) {
            findRetriedCommandId().ifPresent(client::markAsRetry);
            return runRequests(new AdminSession(configuration.get(), client, timeout), report);
        }
    }

    /** Each thread needs a client of its own. */
    protected final AdminClient openClient() {
        KeyDirectory keys = new KeyDirectory(configuration.get());
        Credential credential = keyFile == null ? keys.loadAdminKey(requiredRole) : keys.loadKey(keyFile);
        return new AdminClient(
                configuration.get(),
                credential,
                AdminClient.createTransport(configuration.get()),
                keys::findClusterSecret);
    }
}
