package com.rakestone.engine.state;

import java.util.Arrays;
import java.util.function.Consumer;

/** Finds the {@link SessionLayer} of a session. */
public final class SessionLayers {
    private final SessionLayer[] layersById = new SessionLayer[(int) SessionTable.LAYER_ID.mask() + 1];
    private final SessionTable sessions;
    private final OrderTable orders;
    private boolean isAnyInUse;

    SessionLayers(SessionTable sessions, OrderTable orders) {
        this.sessions = sessions;
        this.orders = orders;
        Arrays.fill(layersById, SessionLayer.FENCED);
    }

    public void putLayer(int layerId, SessionLayer layer) {
        layersById[layerId] = layer;
    }

    /** Returns {@link SessionLayer#FENCED} for a session that is not configured, or has journaled no entry of a layer. */
    public SessionLayer getSessionLayer(int sessionId) {
        int layerId = sessions.isConfigured(sessionId) ? sessions.getInt(sessionId, SessionTable.LAYER_ID) : 0;
        isAnyInUse |= layerId != 0;
        return layersById[layerId];
    }

    public SessionLayer getOrderLayer(int order) {
        return getSessionLayer(orders.getInt(order, OrderTable.SESSION_ID));
    }

    /** Returns how many of the session's requests delay a new one behind a throttle. */
    public long countQueuedRequests(int sessionId) {
        return getSessionLayer(sessionId)
                .countQueuedRequests(sessionId, sessions.get(sessionId, SessionTable.UNANSWERED_COUNT));
    }

    /** Returns whether a session may have another layer than {@link SessionLayer#FENCED}. No result may depend on it. */
    public boolean isAnyInUse() {
        return isAnyInUse;
    }

    public void forEachLayer(Consumer<SessionLayer> action) {
        for (SessionLayer layer : layersById) {
            action.accept(layer);
        }
    }
}
