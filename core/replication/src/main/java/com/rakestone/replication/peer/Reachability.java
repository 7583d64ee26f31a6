package com.rakestone.replication.peer;

/** The venues, strategies and local resources that one replica can use. Mutable, so that a heartbeat allocates nothing. */
public final class Reachability {
    private int venueCount;
    private boolean areStrategiesConnected;
    private boolean isImpaired;
    private boolean areCommandsBlocked;

    public void set(int venueCount, boolean areStrategiesConnected) {
        this.venueCount = venueCount;
        this.areStrategiesConnected = areStrategiesConnected;
    }

    public void setImpaired(boolean isImpaired) {
        this.isImpaired = isImpaired;
    }

    public boolean isImpaired() {
        return isImpaired || areCommandsBlocked;
    }

    public void setCommandsBlocked(boolean areCommandsBlocked) {
        this.areCommandsBlocked = areCommandsBlocked;
    }

    public boolean areCommandsBlocked() {
        return areCommandsBlocked;
    }

    public int getVenueCount() {
        return venueCount;
    }

    public boolean areStrategiesConnected() {
        return areStrategiesConnected;
    }

    /** A partial order: more venues do not compensate for lost strategies, and nothing for an unreachable kill switch. */
    public boolean isStrictlyMoreThan(Reachability other) {
        if (areCommandsBlocked != other.areCommandsBlocked) {
            return !areCommandsBlocked;
        }
        return isAtLeast(other) && !other.isAtLeast(this);
    }

    public boolean isAtLeast(Reachability other) {
        return venueCount >= other.venueCount
                && (areStrategiesConnected || !other.areStrategiesConnected)
                && (!isImpaired() || other.isImpaired())
                && (!areCommandsBlocked || other.areCommandsBlocked);
    }
}
