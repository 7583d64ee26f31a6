package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One venue.
 *
 * @param address where gateways log on and trade
 * @param cancelAddress where an operator can cancel orders at a simulated venue, but neither trade nor fence
 * @param bindHost the interface to listen on, if it differs from the host in the addresses
 * @param dataDirectory the files of a venue that this product runs
 * @param keyGeneration the generation of the venue's trade and cancel keys
 */
public record VenueConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        String name,
        @Default("'simulated'") VenueProtocolName protocol,
        Address address,
        Optional<Address> cancelAddress,
        Optional<String> bindHost,
        Optional<Path> dataDirectory,
        @Default("1") @Range(min = 1) int keyGeneration,
        @Default("{}") VenueSwitches simulator,
        Optional<FixVenueSettings> fix) {
    public VenueConfiguration {
        if (protocol == VenueProtocolName.FIX) {
            InvalidSettingException.requirePresent("fix", fix);
        } else if (fix.isPresent()) {
            throw new InvalidSettingException("fix", "this table needs protocol = \"fix\"");
        } else {
            InvalidSettingException.requirePresent("cancel_address", cancelAddress);
            InvalidSettingException.requirePresent("data_directory", dataDirectory);
        }
    }

    /** Creates a venue with the simulated protocol. */
    public VenueConfiguration(
            int id,
            String name,
            Address address,
            Address cancelAddress,
            Optional<String> bindHost,
            Path dataDirectory,
            int keyGeneration,
            VenueSwitches simulator) {
        this(
                id,
                name,
                VenueProtocolName.SIMULATED,
                address,
                Optional.of(cancelAddress),
                bindHost,
                Optional.of(dataDirectory),
                keyGeneration,
                simulator,
                Optional.empty());
    }

    public boolean isFix() {
        return protocol == VenueProtocolName.FIX;
    }

    public FixVenueSettings getFix() {
        return fix.orElseThrow(() -> new InvalidInputException("venue " + name + " does not have protocol = \"fix\""));
    }

    /** Returns a copy that speaks FIX, and so has no cancel address. */
    public VenueConfiguration withFix(FixVenueSettings settings) {
        return new VenueConfiguration(
                id,
                name,
                VenueProtocolName.FIX,
                address,
                Optional.empty(),
                bindHost,
                dataDirectory,
                keyGeneration,
                simulator,
                Optional.of(settings));
    }

    public Address getCancelAddress() {
        return cancelAddress
                .filter(value -> !isFix())
                .orElseThrow(
                        () -> new InvalidInputException(
                                "venue " + name
                                        + " has protocol = \"fix\", which has no cancel port; use kill, or the venue's own cancel facility"));
    }

    public Path getDataDirectory() {
        return dataDirectory.orElseThrow(() -> new InvalidInputException("venue " + name + " has no data_directory"));
    }

    public Principal getTradePrincipal() {
        return new Principal(Role.VENUE_TRADE, id, keyGeneration);
    }

    public Principal getCancelPrincipal() {
        return new Principal(Role.VENUE_CANCEL, id, keyGeneration);
    }

    VenueConfiguration mapAddresses(UnaryOperator<Address> mapper) {
        return new VenueConfiguration(
                id,
                name,
                protocol,
                mapper.apply(address),
                cancelAddress.map(mapper),
                bindHost,
                dataDirectory,
                keyGeneration,
                simulator,
                fix);
    }
}
