package com.rakestone.cli.node;

import com.rakestone.config.Address;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.venue.VenueProcess;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone venue}. */
@Command(name = "venue", description = "Run one simulated venue.", subcommands = VenueCancelAllCommand.class)
public final class VenueCommand extends NodeCommand {
    // Not declared as required, because picocli would then also require it before the subcommand.
    @Option(
            names = {"--venue", "--name"},
            paramLabel = "NAME",
            description = "The venue to run. Required.")
    @Nullable
    String venueName;

    @Override
    Address getNodeAddress() {
        return configuration.get().getVenue(requireVenueName()).address();
    }

    @Override
    RunningNode startNode() {
        VenueProcess venue = VenueProcess.start(configuration.get(), requireVenueName());
        return new RunningNode(() -> {}, () -> false, venue::awaitTermination, venue::close);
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
