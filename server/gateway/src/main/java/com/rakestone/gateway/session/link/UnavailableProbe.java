package com.rakestone.gateway.session.link;

import com.rakestone.gateway.session.SessionProbe;
import org.jspecify.annotations.Nullable;

/** The probe of a protocol whose venue states its numbers only to a logon, which would disturb the primary's. */
public record UnavailableProbe(String protocolName) implements SessionProbe {
    @Override
    public @Nullable Counters pollCounters(long nowNs) {
        return null;
    }

    @Override
    public String getLastFailure() {
        return protocolName + " has no query without a logon; compare the journal with the venue's own records";
    }

    @Override
    public void close() {}
}
