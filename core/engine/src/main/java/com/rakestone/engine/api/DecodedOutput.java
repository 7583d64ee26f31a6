package com.rakestone.engine.api;

import com.rakestone.protocol.Event;

/** An output for single-threaded use: each event is decoded and stored in the history before its entry continues. */
public interface DecodedOutput extends EngineOutput {
    /**
     * A strategy event; the instance is reused. If its sequence is not 0 it is already in the event history. Otherwise
     * it answers a request of the strategy's current logon.
     */
    void onEvent(int strategyId, Event event);
}
