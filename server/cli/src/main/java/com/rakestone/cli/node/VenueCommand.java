package com.rakestone.cli.node;

import com.rakestone.config.Address;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.NodeTuning;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.fixvenue.FixVenueProcess;
import com.rakestone.fixvenue.FixWarmUp;
import com.rakestone.venue.VenueProcess;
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

    @Override
    Address getNodeAddress() {
        return configuration.get().getVenue(requireVenueName()).address();
    }

    @Override
    RunningNode startNode() {
        if (configuration.get().getVenue(requireVenueName()).isFix()) {
            if (isWarmUpFirst) {
                FixWarmUp.run(
                        configuration.get(),
                        requireVenueName(),
                        NodeTuning.of(configuration.get(), getNodeAddress()).getWarmUpDuration());
            }
            FixVenueProcess venue = FixVenueProcess.start(configuration.get(), requireVenueName());
            return new RunningNode(() -> {}, () -> false, venue::awaitTermination, venue::close);
        }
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
