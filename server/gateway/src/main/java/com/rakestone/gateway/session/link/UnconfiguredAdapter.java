package com.rakestone.gateway.session.link;

import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.VenueAdapter;

/** Stands for a journaled session that this gateway's file lacked at its start. It reaches no venue. */
public final class UnconfiguredAdapter implements VenueAdapter {
    private final int sessionId;
    private final String tableName;

    public UnconfiguredAdapter(int sessionId, String tableName) {
        this.tableName = tableName;
        this.sessionId = sessionId;
    }

    @Override
    public void setServingEpoch(long epoch) {}

    @Override
    public void setEndpoint(SessionEndpoint endpoint) {}

    @Override
    public void pollConnection(long nowNs) {}

    @Override
    public int sendRequests(long nowNs) {
        return 0;
    }

    @Override
    public int receiveReports(int maxMessageCount) {
        return 0;
    }

    @Override
    public long getPollDelayNs(long nowNs) {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isReachable() {
        return false;
    }

    @Override
    public Phase getPhase() {
        return Phase.CONNECTING;
    }

    @Override
    public String getLastFailure() {
        return "this gateway started without a [" + tableName + "] table for session " + sessionId
                + "; add it to this host's configuration file and restart the gateway";
    }

    @Override
    public void endLogon() {}

    @Override
    public void close() {}
}
