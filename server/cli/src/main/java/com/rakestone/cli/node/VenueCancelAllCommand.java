package com.rakestone.cli.node;

import com.rakestone.admin.Outcome;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.transport.tls.TlsConfigurationException;
import com.rakestone.venue.DirectCancelClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone venue cancel-all}. */
@Command(
        name = "cancel-all",
        description =
                "Cancel every order at the venues without a gateway. The venues stay killed until 'resume --venue'.")
final class VenueCancelAllCommand extends ReportingCommand {
    private record VenueResult(String venue, Outcome outcome, long canceledCount, String message) {}

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Option(
            names = "--direct",
            required = true,
            description = "Confirms that the gateways are bypassed. With a quorum, use 'kill' instead.")
    boolean isDirect;

    @Option(names = "--venue", paramLabel = "NAME", description = "Only this venue.")
    @Nullable
    String venueName;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "The timeout of each venue's reply (default: 5).")
    Duration timeout = Duration.ofSeconds(5);

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = configuration.get();
        // A thread for each venue, so that an unreachable venue does not delay the others.
        List<CompletableFuture<VenueResult>> results = (venueName == null
                        ? cluster.venues()
                        : List.of(cluster.getVenue(venueName)))
                .stream()
                        .map(venue -> CompletableFuture.supplyAsync(
                                () -> cancelOrders(cluster, venue), task -> new Thread(task).start()))
                        .toList();
        Table table = report.addTable("venues", "venue", "outcome", "canceled", "message");
        int exitCode = ExitCodes.DONE;
        for (CompletableFuture<VenueResult> future : results) {
            VenueResult result = future.join();
            table.addRow(result.venue(), result.outcome(), result.canceledCount(), result.message());
            exitCode = Math.max(exitCode, ExitCodes.fromOutcome(result.outcome()));
        }
        return exitCode;
    }

    private VenueResult cancelOrders(ClusterConfiguration cluster, VenueConfiguration venue) {
        try {
            long canceledCount = DirectCancelClient.cancelAll(
                    cluster.createTransport(List.of(venue.getCancelAddress())),
                    venue.getCancelAddress().toSocketAddress(),
                    new KeyDirectory(cluster).loadVenueCancelKey(venue.id()),
                    cluster.listSessionIds(venue.name()),
                    timeout);
            return new VenueResult(
                    venue.name(), Outcome.DONE, canceledCount, "blocked until 'resume --venue " + venue.name() + "'");
        } catch (IOException | InvalidInputException | TlsConfigurationException failure) {
            return new VenueResult(
                    venue.name(),
                    failure instanceof IOException ? Outcome.UNKNOWN : Outcome.REFUSED,
                    0,
                    String.valueOf(failure.getMessage()));
        }
    }
}
