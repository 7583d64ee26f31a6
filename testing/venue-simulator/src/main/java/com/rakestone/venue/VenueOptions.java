package com.rakestone.venue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.transport.Credential;
import com.rakestone.venue.ledger.LedgerHeader;
import java.net.InetSocketAddress;

/** The settings of a {@link VenueAgent}. The venue's ID and its cluster's ID are those in {@code tradePort}'s key. */
public record VenueOptions(String name, Port tradePort, Port cancelPort, VenueSwitches switches, VenueSizes sizes) {
    /** An address to listen on, and the only key that it accepts. */
    public record Port(InetSocketAddress address, Credential credential) {}

    /** Reads the keys of the venue called {@code name}. */
    public static VenueOptions load(ClusterConfiguration configuration, String name) {
        VenueConfiguration venue = configuration.getVenue(name);
        KeyDirectory keys = new KeyDirectory(configuration);
        return create(
                venue, keys.loadVenueTradeKey(venue.id()), keys.loadVenueCancelKey(venue.id()), VenueSizes.DEFAULTS);
    }

    public static VenueOptions create(
            VenueConfiguration venue, Credential tradeKey, Credential cancelKey, VenueSizes sizes) {
        return new VenueOptions(
                venue.name(),
                new Port(venue.address().toBindAddress(venue.bindHost()), tradeKey),
                new Port(venue.getCancelAddress().toBindAddress(venue.bindHost()), cancelKey),
                venue.simulator(),
                sizes);
    }

    LedgerHeader getLedgerHeader() {
        Credential credential = tradePort.credential();
        return new LedgerHeader(
                credential.getClusterId(), credential.getPrincipal().id(), name);
    }
}
