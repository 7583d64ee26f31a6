package com.rakestone.cli.strategy;

import com.rakestone.client.GroupRoute;
import com.rakestone.config.InvalidInputException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A cancel or a replace. */
abstract class AmendCommand extends RequestCommand {
    @Option(
            names = {"--orig-id", "--orig-client-order-id"},
            required = true,
            paramLabel = "ID",
            description = "Any ID that the order has had.")
    long origClientOrderId;

    @Option(
            names = "--venue",
            paramLabel = "NAME",
            description = "The order's venue. Required if the strategy uses several groups.")
    @Nullable
    String venue;

    @Override
    final Optional<String> getVenue() {
        return Optional.ofNullable(venue);
    }

    @Override
    void validateRequest() {
        resolveVenue();
    }

    /** Returns a venue that selects the order's group. */
    final String resolveVenue() {
        List<GroupRoute> routes = selectRoutes();
        if (routes.size() > 1) {
            throw new InvalidInputException(
                    "--venue is required, because IDs are unique only within each of the strategy's " + routes.size()
                            + " groups");
        }
        return Collections.min(routes.get(0).venueIds().keySet());
    }
}
