package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.gateway.adapters.fix.log.MessageLog;
import com.rakestone.gateway.adapters.fix.log.SessionRecorder;
import com.rakestone.gateway.session.FencingModel;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.gateway.session.link.UnavailableProbe;
import com.rakestone.gateway.session.link.UnconfiguredAdapter;
import org.jspecify.annotations.Nullable;

/** Creates the {@link VenueProtocol} of a group's FIX sessions. */
public final class FixProtocol {
    private FixProtocol() {}

    /** Reads the sessions' credentials and certificates, or throws an exception that names the file. */
    public static VenueProtocol create(ClusterConfiguration configuration, int groupId) {
        return create(new SessionProfiles(configuration, groupId, null), null);
    }

    /** Records every session in {@code log}. */
    public static VenueProtocol create(SessionProfiles profiles, @Nullable MessageLog log) {
        return new VenueProtocol(
                FencingModel.SEQUENCE_NUMBER,
                false,
                (context, endpoint, journal) -> {
                    SessionProfile profile = profiles.startSession(endpoint.sessionId());
                    if (profile == null) {
                        return new UnconfiguredAdapter(endpoint.sessionId(), "sessions.fix");
                    }
                    SessionRecorder recorder = log == null
                            ? null
                            : log.createRecorder(endpoint.sessionId(), profile.toLogCredentials(), context.wallClock());
                    return new FixAdapter(
                            context,
                            endpoint,
                            journal,
                            profile,
                            recorder,
                            () -> profiles.isOutdated(endpoint.sessionId(), profile));
                },
                (transport, endpoint) -> new UnavailableProbe("FIX"));
    }
}
