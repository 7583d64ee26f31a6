package com.rakestone.engine.api;

/**
 * Produces state images part by part, for the engine thread between entries. An image shows the state at its logon, and
 * is identified by that logon's connection token. It is output in progress, and not replicated state.
 */
public interface ImageSource {
    /** Logons start images only while this is enabled, as on a serving primary. Discards the unfinished images. */
    void setEnabled(boolean isEnabled);

    /** Emits a bounded number of frames, and returns whether more remain. Returns false for an unknown token. */
    boolean continueImage(long connectionToken);

    /** Ignores an unknown token. */
    void discardImage(long connectionToken);
}
