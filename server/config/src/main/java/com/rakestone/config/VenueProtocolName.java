package com.rakestone.config;

import java.util.stream.Stream;

/** The protocol of a venue's sessions. Each has a module in {@code adapters}. */
public enum VenueProtocolName {
    SIMULATED(""),
    FIX("fix://"),
    OUCH("ouch://");

    private final String scheme;

    VenueProtocolName(String scheme) {
        this.scheme = scheme;
    }

    /** Returns the protocol of a result of {@link #formatJournaledAddress}. */
    public static VenueProtocolName fromJournaledAddress(String address) {
        return Stream.of(FIX, OUCH)
                .filter(name -> address.startsWith(name.scheme))
                .findFirst()
                .orElse(SIMULATED);
    }

    /** The scheme keeps a gateway with an outdated file from speaking another protocol to the address. */
    public String formatJournaledAddress(Address address) {
        return scheme + address;
    }

    public String removeScheme(String journaledAddress) {
        return journaledAddress.startsWith(scheme) ? journaledAddress.substring(scheme.length()) : journaledAddress;
    }
}
