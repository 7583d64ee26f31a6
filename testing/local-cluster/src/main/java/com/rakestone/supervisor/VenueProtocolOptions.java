package com.rakestone.supervisor;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.VenueProtocolName;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The protocol of every venue of a new local cluster.
 *
 * @param fixOverrides assignments to each venue's {@code fix} table
 * @param ouchOverrides assignments to each venue's {@code ouch} table
 * @param fixSessionCount the sessions of each group at each venue; 0 selects the command's default
 */
public record VenueProtocolOptions(
        VenueProtocolName protocol,
        List<String> fixOverrides,
        List<String> ouchOverrides,
        int fixSessionCount,
        boolean hasFixSpares) {
    private static final int MAX_FIX_SESSION_COUNT = 16;

    public VenueProtocolOptions {
        if (fixSessionCount < 0 || fixSessionCount > MAX_FIX_SESSION_COUNT) {
            throw new InvalidInputException(
                    "--fix-sessions " + fixSessionCount + " is not from 1 to " + MAX_FIX_SESSION_COUNT);
        }
        if (protocol != VenueProtocolName.FIX && (fixSessionCount != 0 || hasFixSpares || !fixOverrides.isEmpty())) {
            throw new InvalidInputException("--set-fix, --fix-sessions and --fix-spares need --venue-protocol fix");
        }
        if (protocol != VenueProtocolName.OUCH && !ouchOverrides.isEmpty()) {
            throw new InvalidInputException("--set-ouch needs --venue-protocol ouch");
        }
    }

    public boolean isFix() {
        return protocol == VenueProtocolName.FIX;
    }

    /** Returns a copy with each of {@code assignments} in a FIX or OUCH venue's table, unless an override sets the same key. */
    public VenueProtocolOptions withDefaults(List<String> assignments) {
        UnaryOperator<List<String>> combiner = overrides ->
                Stream.concat(assignments.stream(), overrides.stream()).toList();
        return new VenueProtocolOptions(
                protocol,
                isFix() ? combiner.apply(fixOverrides) : fixOverrides,
                protocol == VenueProtocolName.OUCH ? combiner.apply(ouchOverrides) : ouchOverrides,
                fixSessionCount,
                hasFixSpares);
    }

    public int resolveFixSessionCount(long defaultCount) {
        return fixSessionCount == 0 ? (int) Math.min(defaultCount, MAX_FIX_SESSION_COUNT) : fixSessionCount;
    }

    public void configureBuilder(ClusterBuilder builder) {
        builder.fixVenues(name -> isFix(), fixOverrides)
                .ouchVenues(name -> protocol == VenueProtocolName.OUCH, ouchOverrides)
                .fixSpares(hasFixSpares)
                .fixSessionCount(resolveFixSessionCount(1));
    }
}
