package com.rakestone.config;

import com.rakestone.config.toml.Default;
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
 * @param cancelAddress where an operator can cancel orders, but neither trade nor fence
 * @param bindHost the interface to listen on, if it differs from the host in the addresses
 * @param keyGeneration the generation of the venue's trade and cancel keys
 */
public record VenueConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        String name,
        Address address,
        Address cancelAddress,
        Optional<String> bindHost,
        Path dataDirectory,
        @Default("1") @Range(min = 1) int keyGeneration,
        @Default("{}") VenueSwitches simulator) {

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
                mapper.apply(address),
                mapper.apply(cancelAddress),
                bindHost,
                dataDirectory,
                keyGeneration,
                simulator);
    }
}
