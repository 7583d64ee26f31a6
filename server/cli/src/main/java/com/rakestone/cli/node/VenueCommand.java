package com.rakestone.cli.node;

import com.rakestone.config.Address;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.fixvenue.FixVenueOptions;
import com.rakestone.fixvenue.FixVenueProcess;
import com.rakestone.fixvenue.FixWarmUp;
import com.rakestone.ouchvenue.OuchVenueProcess;
import com.rakestone.ouchvenue.OuchWarmUp;
import com.rakestone.venue.VenueProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone venue}. */
@Command(
        name = "venue",
        description = "Run one simulated venue, with the protocol that the configuration gives it.",
        subcommands = VenueCancelAllCommand.class)
public final class VenueCommand extends NodeCommand {
    // Not declared as required, because picocli would then also require it before the subcommand.
    @Option(
            names = {"--venue", "--name"},
            paramLabel = "NAME",
            description = "The venue to run. Required.")
    @Nullable
    String venueName;

    @Option(
            names = "--fix-acceptor",
            paramLabel = "NAME",
            description = "quickfixj or lean. Overrides the switch fix_acceptor of a FIX venue.")
    @Nullable
    FixAcceptorName fixAcceptor;

    @Override
    Address getNodeAddress() {
        return configuration.get().getVenue(requireVenueName()).address();
    }

    /** A FIX venue's warm-up uses the real sessions' IDs, so it cannot run after the start. An OUCH venue's follows the same rule. */
    @Override
    CompletableFuture<@Nullable Void> startWarmUp(Duration duration, BooleanSupplier isSuspended) {
        VenueProtocolName protocol =
                configuration.get().getVenue(requireVenueName()).protocol();
        if (protocol == VenueProtocolName.SIMULATED) {
            return super.startWarmUp(duration, isSuspended);
        }
        if (isWarmUpFirst && protocol == VenueProtocolName.OUCH) {
            OuchWarmUp.run(configuration.get(), requireVenueName(), duration);
        } else if (isWarmUpFirst) {
            FixWarmUp.run(configuration.get(), createFixOptions(), duration);
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    RunningNode startNode() {
        if (configuration.get().getVenue(requireVenueName()).isFix()) {
            FixVenueProcess venue = FixVenueProcess.start(configuration.get(), createFixOptions());
            return new RunningNode(() -> {}, () -> false, venue::awaitTermination, venue::close);
        }
        if (fixAcceptor != null) {
            throw new InvalidInputException("--fix-acceptor needs a FIX venue, but " + venueName + " is not one");
        }
        VenueProcess venue = configuration.get().getVenue(requireVenueName()).isOuch()
                ? OuchVenueProcess.start(configuration.get(), requireVenueName())
                : VenueProcess.start(configuration.get(), requireVenueName());
        return new RunningNode(() -> {}, () -> false, venue::awaitTermination, venue::close);
    }

    private FixVenueOptions createFixOptions() {
        FixVenueOptions options = FixVenueOptions.create(configuration.get(), requireVenueName());
        return fixAcceptor == null ? options : options.withAcceptor(fixAcceptor);
    }

    private String requireVenueName() {
        if (venueName == null) {
            throw new InvalidInputException("--venue is required; expected one of "
                    + configuration.get().venues().stream()
                            .map(VenueConfiguration::name)
                            .toList());
        }
        return venueName;
    }
}
