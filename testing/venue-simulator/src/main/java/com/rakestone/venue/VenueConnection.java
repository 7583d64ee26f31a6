package com.rakestone.venue;

import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/** An authenticated connection to one of the venue's ports. */
abstract class VenueConnection implements FrameHandler {
    /** Reclaims the connections of hosts that vanished. A live gateway sends heartbeats far more often. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    final Connection connection;
    final VenueState state;
    final Market market;
    private final NanoClock clock;
    private long readTimeNs;
    private boolean hasReadTime;

    VenueConnection(Connection connection, VenueState state, Market market, NanoClock clock) {
        this.connection = connection;
        this.state = state;
        this.market = market;
        this.clock = clock;
        readTimeNs = clock.nanoTime();
    }

    /** Processes the frames of one socket read. Replies are only buffered. */
    final void receiveFrames() {
        hasReadTime = false;
        connection.poll(this);
    }

    final void closeIfIdle(long nowNs) {
        if (nowNs - readTimeNs > IDLE_TIMEOUT_NS) {
            connection.close();
        }
    }

    @Override
    public final boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (!hasReadTime) {
            // All frames of a read share the time just after it, so an arrival time excludes the venue's processing.
            hasReadTime = true;
            readTimeNs = clock.nanoTime();
            state.setTimeNs(readTimeNs);
        }
        return handleFrame(type, buffer, offset, length);
    }

    final long getReadTimeNs() {
        return readTimeNs;
    }

    final void refuseFrame(int type, int length) {
        // A refusal flushes the earlier replies, which must not leave before their rows are written.
        state.getLedger().commit();
        connection.refuseFrame(type, length);
    }

    /** Returns false to leave the frame unread, if the send buffer has no room for its reply. */
    abstract boolean handleFrame(int type, DirectBuffer buffer, int offset, int length);

    /** Appends unsolicited frames, after the ledger was committed. Returns the amount of work done. */
    int appendReports(long nowNs) {
        return 0;
    }

    boolean hasLogon() {
        return false;
    }

    /** Called once, after the connection has closed. */
    void onClosed() {}
}
