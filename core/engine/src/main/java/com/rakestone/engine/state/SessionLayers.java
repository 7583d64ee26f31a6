package com.rakestone.engine.state;

import java.util.Arrays;
import java.util.function.Consumer;

/** Finds the {@link SessionLayer} of a session. */
public final class SessionLayers {
    private final SessionLayer[] layersById = new SessionLayer[(int) SessionTable.LAYER_ID.mask() + 1];
    private final SessionTable sessions;
    private final OrderTable orders;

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
        return sessionId > 0 && sessionId < sessions.getRowLimit() ? getKnownLayer(sessionId) : SessionLayer.FENCED;
    }

    public SessionLayer getOrderLayer(int order) {
        int sessionId = OrderTable.SESSION_ID.getInt(orders.getWords(), Strides.ORDERS.getOffset(order));
        return order == OrderTable.NO_ROW ? SessionLayer.FENCED : getKnownLayer(sessionId);
    }

    /** Returns how many of the session's numbered requests delay a new one behind a throttle. */
    public long countQueuedRequests(int sessionId) {
        return getSessionLayer(sessionId)
                .countQueuedRequests(sessionId, sessions.get(sessionId, SessionTable.UNANSWERED_COUNT));
    }

    private SessionLayer getKnownLayer(int sessionId) {
        long[] words = sessions.getWords();
        long offset = Strides.SESSIONS.getOffset(sessionId);
        return layersById[
                SessionTable.LAYER_ID.getInt(words, offset) * SessionTable.IS_CONFIGURED.getInt(words, offset)];
    }

    public void forEachLayer(Consumer<SessionLayer> action) {
        for (SessionLayer layer : layersById) {
            action.accept(layer);
        }
    }
}
