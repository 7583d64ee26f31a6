package com.rakestone.protocol.timing;

import java.util.Locale;

/** A stage between two probes of one replica. */
public enum ProbeSpan {
    SEQUENCE(Probe.REQUEST_READ, Probe.APPENDED),
    WRITE_QUEUE(Probe.APPENDED, Probe.WRITE_STARTED),
    SYNC(Probe.WRITE_STARTED, Probe.SYNCED),
    ACKNOWLEDGE(Probe.SYNCED, Probe.ACKNOWLEDGED),
    APPEND_TO_COMMIT(Probe.APPENDED, Probe.COMMITTED),
    APPLY_QUEUE(Probe.COMMITTED, Probe.APPLY_STARTED),
    APPLY(Probe.APPLY_STARTED, Probe.APPLIED);

    public final Probe start;
    public final Probe end;
    public final String label = name().toLowerCase(Locale.ROOT);

    ProbeSpan(Probe start, Probe end) {
        this.start = start;
        this.end = end;
    }
}
