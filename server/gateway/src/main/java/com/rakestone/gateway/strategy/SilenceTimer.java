package com.rakestone.gateway.strategy;

/** Measures how long a strategy has been silent. The frames of a polled client are usually at most 100 ms apart. */
final class SilenceTimer {
    // In ticks of 25 ms.
    private static final int RECENT_TICK_COUNT = 2;
    private static final int RESPONSIVE_TICK_COUNT = 5;
    private static final int DISCONNECT_TICK_COUNT = 200;

    private final Heartbeats heartbeats;
    private boolean hasPolledSinceTick;
    private int silentTickCount;

    SilenceTimer(Heartbeats heartbeats) {
        this.heartbeats = heartbeats;
    }

    boolean isResponsive() {
        return silentTickCount <= RESPONSIVE_TICK_COUNT + heartbeats.getExtensionTickCount();
    }

    /** Returns 0 while the strategy is responsive. */
    int getStaleTickCount() {
        return isResponsive() ? 0 : silentTickCount;
    }

    boolean hasRecentFrame() {
        return silentTickCount <= RECENT_TICK_COUNT + heartbeats.getExtensionTickCount();
    }

    void recordPoll() {
        hasPolledSinceTick = true;
    }

    void restart() {
        silentTickCount = 0;
    }

    /** Returns whether the disconnect timeout has expired. A session whose socket is drained is not polled. */
    boolean countTick(boolean isDrained) {
        // While the pipeline is full the stage reads no socket, and that is not the strategy's silence.
        boolean isExpired = (hasPolledSinceTick || isDrained) && ++silentTickCount > DISCONNECT_TICK_COUNT;
        hasPolledSinceTick = false;
        return isExpired;
    }
}
