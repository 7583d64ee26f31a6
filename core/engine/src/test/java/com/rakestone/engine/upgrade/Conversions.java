package com.rakestone.engine.upgrade;

public final class Conversions {
    private Conversions() {}

    /** Converts without the entry of an activation, so that the later entries of a recorded journal keep their indexes. */
    public static void convertState(VersionedEngine engine) {
        engine.convertState();
    }
}
