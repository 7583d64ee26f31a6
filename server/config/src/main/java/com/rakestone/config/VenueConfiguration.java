package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.nio.file.Path;
import java.util.Locale;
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
        Optional<FixVenueSettings> fix,
        Optional<OuchVenueSettings> ouch) {
    public VenueConfiguration {
        checkTable("fix", fix, protocol == VenueProtocolName.FIX);
        checkTable("ouch", ouch, protocol == VenueProtocolName.OUCH);
        if (protocol == VenueProtocolName.SIMULATED) {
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
                Optional.empty(),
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
                Optional.of(settings),
                Optional.empty());
    }

    public boolean isOuch() {
        return protocol == VenueProtocolName.OUCH;
    }

    public OuchVenueSettings getOuch() {
        return ouch.orElseThrow(
                () -> new InvalidInputException("venue " + name + " does not have protocol = \"ouch\""));
    }

    /** Returns a copy that speaks OUCH, and so has no cancel address. */
    public VenueConfiguration withOuch(OuchVenueSettings settings) {
        return new VenueConfiguration(
                id,
                name,
                VenueProtocolName.OUCH,
                address,
                Optional.empty(),
                bindHost,
                dataDirectory,
                keyGeneration,
                simulator,
                Optional.empty(),
                Optional.of(settings));
    }

    /** Is empty for the simulated protocol, which uses the cluster's keys and TLS. */
    public Optional<VenueLinkSettings> findLinkSettings() {
        return fix.map(VenueLinkSettings.class::cast).or(() -> ouch);
    }

    public Address getCancelAddress() {
        return cancelAddress
                .filter(value -> protocol == VenueProtocolName.SIMULATED)
                .orElseThrow(() -> new InvalidInputException(
                        "venue " + name + " has protocol = \"" + protocol.name().toLowerCase(Locale.ROOT)
                                + "\", which has no cancel port; use kill, or the venue's own cancel facility"));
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
                fix,
                ouch);
    }

    private static void checkTable(String key, Optional<?> table, boolean isSelected) {
        if (isSelected) {
            InvalidSettingException.requirePresent(key, table);
        } else if (table.isPresent()) {
            throw new InvalidSettingException(key, "this table needs protocol = \"" + key + "\"");
        }
    }
}
