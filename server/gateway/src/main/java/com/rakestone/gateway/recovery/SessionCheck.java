package com.rakestone.gateway.recovery;

import com.rakestone.gateway.recovery.Finding.Verdict;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.SessionProbe;
import com.rakestone.transport.TransportContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares one session's epoch and request number in the journal with those at its venue. */
final class SessionCheck implements AutoCloseable {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /**
     * One session according to the surviving journal.
     *
     * @param epoch that of the journal's last entry
     * @param unappliedEntryCount the entries at the journal's end that {@code lastRequestNumber} does not reflect
     * @param maxUnappliedRequestCount the most venue requests that those entries can make
     */
    record JournaledSession(
            SessionEndpoint endpoint,
            long epoch,
            long lastRequestNumber,
            long unappliedEntryCount,
            long maxUnappliedRequestCount) {}

    private final JournaledSession session;
    private final SessionProbe probe;
    private final long deadlineNs;

    SessionCheck(TransportContext transport, SessionProbe.Factory probeFactory, JournaledSession session) {
        this.session = session;
        probe = probeFactory.createProbe(transport, session.endpoint());
        deadlineNs = transport.clock().nanoTime() + TIMEOUT_NS;
    }

    /** Returns null until the venue has answered or the timeout has expired. */
    @Nullable
    Finding pollFinding(long nowNs) {
        SessionProbe.Counters counters = probe.pollCounters(nowNs);
        if (counters != null) {
            return compareCounters(counters);
        }
        return nowNs - deadlineNs < 0
                ? null
                : createFinding(Verdict.INCONCLUSIVE, "did not answer (" + probe.getLastFailure() + ")");
    }

    @Override
    public void close() {
        probe.close();
    }

    /** A primary logs on only after its epoch's first entry is committed, and sends only committed requests. */
    private Finding compareCounters(SessionProbe.Counters venue) {
        String detail = "is at epoch %d, request %d; the journal is at epoch %d, request %d"
                .formatted(venue.epoch(), venue.lastRequestNumber(), session.epoch(), session.lastRequestNumber());
        if (venue.epoch() > session.epoch()) {
            return createFinding(Verdict.DATA_LOST, detail);
        } else if (venue.lastRequestNumber() <= session.lastRequestNumber()) {
            return createFinding(Verdict.AGREES, detail);
        }
        return venue.lastRequestNumber() - session.lastRequestNumber() > session.maxUnappliedRequestCount()
                ? createFinding(Verdict.DATA_LOST, detail)
                : createFinding(
                        Verdict.INCONCLUSIVE,
                        detail + ", with " + session.unappliedEntryCount()
                                + " more entries that only a primary can commit");
    }

    private Finding createFinding(Verdict verdict, String detail) {
        SessionEndpoint endpoint = session.endpoint();
        return new Finding(
                verdict, "venue %s, session %d, %s".formatted(endpoint.venueName(), endpoint.sessionId(), detail));
    }
}
