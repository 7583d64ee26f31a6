package com.rakestone.gateway.adapters.ouch;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.OuchVenueSettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.gateway.session.link.VenueTls;
import com.rakestone.transport.tls.TlsClient;

/** The local configuration of one OUCH session, with the contents of its files. */
record SessionProfile(OuchVenueSettings venue, String username, String password, TlsClient tls) {
    static SessionProfile load(ClusterConfiguration configuration, SessionConfiguration session) {
        VenueConfiguration venue = configuration.getVenue(session.venue());
        return new SessionProfile(
                venue.getOuch(),
                session.getOuch().username(),
                session.getOuch().loadPassword(),
                VenueTls.loadTls(venue, configuration.getTlsFiles().getCaFile()));
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return username;
    }
}
