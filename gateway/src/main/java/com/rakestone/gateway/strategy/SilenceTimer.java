package com.rakestone.gateway.strategy;

/** Measures how long a strategy has been silent. The frames of a polled client are at most 150 ms apart. */
final class SilenceTimer {
    // In ticks of 50 ms.
    private static final int RESPONSIVE_TICK_COUNT = 3;
    private static final int DISCONNECT_TICK_COUNT = 100;

    private boolean hasPolledSinceTick;
    private int silentTickCount;

    boolean isResponsive() {
        return silentTickCount <= RESPONSIVE_TICK_COUNT;
    }

    void recordPoll() {
        hasPolledSinceTick = true;
    }

    void restart() {
        silentTickCount = 0;
    }

    /** Returns whether the disconnect timeout has expired. */
    boolean countTick() {
        // While the pipeline is full the stage reads no socket, and that is not the strategy's silence.
        boolean isExpired = hasPolledSinceTick && ++silentTickCount > DISCONNECT_TICK_COUNT;
        hasPolledSinceTick = false;
        return isExpired;
    }
}
