package com.rakestone.engine.api;

/**
 * The latest connection of a session whose login names the next report, as SoupBinTCP's does.
 *
 * @param venueSession for the login; empty for the venue's current one
 * @param requestedSequence for the login; 0 for a probe, which only asks for the venue's session and latest sequence
 */
public record LoginState(long epoch, long logonNumber, Phase phase, String venueSession, long requestedSequence) {
    public static final LoginState NONE = new LoginState(0, 0, Phase.DOWN, "", 0);

    /** Snapshots store the ordinals. */
    public enum Phase {
        /** Nothing may be written. */
        DOWN,
        LOGIN_DUE,
        /** Reports are applied, but no request may be written. */
        RECOVERING,
        OPEN
    }
}
