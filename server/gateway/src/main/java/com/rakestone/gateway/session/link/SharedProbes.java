package com.rakestone.gateway.session.link;

import java.util.ArrayList;
import java.util.List;

/** Selects one of a venue stage's sessions to probe each address. A venue would otherwise get a probe for every session. */
public final class SharedProbes {
    private final List<VenueConnector> probers = new ArrayList<>();

    /** Returns the connector whose results apply to {@code connector}, which is {@code connector} if no other has any. */
    VenueConnector selectProber(VenueConnector connector, long nowNs) {
        for (int index = 0; index < probers.size(); ) {
            VenueConnector prober = probers.get(index);
            if (prober.isProbingFor(connector, nowNs)) {
                return prober;
            } else if (prober.isProbing(nowNs)) {
                index++;
            } else {
                probers.remove(index);
            }
        }
        probers.add(connector);
        return connector;
    }
}
