package com.rakestone.gateway.recovery;

/** The result of one check before a forced join. */
public record Finding(Verdict verdict, String detail) {
    /** Whether the check shows that the surviving journal is complete. */
    public enum Verdict {
        AGREES,
        INCONCLUSIVE,
        DATA_LOST
    }

    @Override
    public String toString() {
        return verdict + ": " + detail;
    }
}
