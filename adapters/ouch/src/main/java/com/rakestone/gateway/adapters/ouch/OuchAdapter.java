package com.rakestone.gateway.adapters.ouch;

import com.rakestone.config.OuchVenueSettings;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.gateway.session.VenueAdapter;
import com.rakestone.gateway.session.link.LogonBackoff;
import com.rakestone.gateway.session.link.LogonFailures;
import com.rakestone.gateway.session.link.VenueConnector;
import com.rakestone.gateway.session.link.VenueSchedule;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Socket;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An OUCH session's successive {@link OuchConnection}s, its timer entries, and the venue's reachability. */
final class OuchAdapter implements VenueAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(OuchAdapter.class);
    private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A SoupBinTCP server typically holds a silent login for 15 s, and the backoff expects three of these intervals. */
    private static final int HOLD_INTERVAL_SECONDS = 5;

    private final SessionJournal journal;
    private final OuchJournal entries;
    private final OuchConnection.Resources resources;
    private final VenueFeatures features;
    private final NanoClock clock;
    private final LogonBackoff backoff;
    private final VenueConnector connector;
    private final LogonFailures logonFailures;
    private final VenueSchedule schedule;
    private final IntervalTimer timer;

    private @Nullable OuchConnection connection;
    private boolean isFirstTimerDue;
    private boolean isVenueClosed;
    private boolean isCountedAsReachable;
    private long pauseEndTimeNs;
    private String loggedFailure;

    OuchAdapter(SessionContext context, SessionEndpoint endpoint, SessionJournal journal, SessionProfile profile) {
        this.journal = journal;
        OuchVenueSettings venue = profile.venue();
        clock = context.transport().clock();
        long nowNs = clock.nanoTime();
        entries = new OuchJournal(journal, venue.maxRequestsPerSecond());
        resources = new OuchConnection.Resources(
                profile,
                journal,
                entries,
                new PacketBuffers(context.transport().network()),
                new RequestEncoder(venue),
                new ReportDecoder(venue.parseTradingHours().zone()),
                new MessagePacer(venue.maxRequestsPerSecond(), nowNs),
                context.wallClock());
        features = RequestEncoder.computeFeatures(venue);
        backoff = new LogonBackoff(HOLD_INTERVAL_SECONDS, venue.maxLogonRetryIntervalMs(), nowNs);
        connector = new VenueConnector(
                context.transport(), context.probes(), venue, profile.tls(), endpoint.address(), backoff);
        logonFailures = new LogonFailures(HOLD_INTERVAL_SECONDS, nowNs);
        schedule = new VenueSchedule(venue.parseTradingHours(), context.wallClock());
        timer = new IntervalTimer(TIMER_INTERVAL_NS, nowNs);
        pauseEndTimeNs = nowNs;
        loggedFailure = connector.getLastFailure();
    }

    @Override
    public void setServingEpoch(long epoch) {
        long nowNs = clock.nanoTime();
        // The next epoch's first entry ends the connection in the state machine.
        entries.setEpoch(0);
        disconnect("this replica's role changed");
        entries.setEpoch(epoch);
        isFirstTimerDue = true;
        pauseEndTimeNs = nowNs;
        resources.pacer().recordTakeover(nowNs);
        if (entries.isServing()) {
            connector.requireConfirmation(nowNs);
        } else {
            connector.restartAttempts(nowNs);
        }
        backoff.recordTakeover(nowNs);
    }

    @Override
    public void confirmReachability(long nowNs) {
        if (!entries.isServing() && isCountedAsReachable) {
            connector.requireConfirmation(nowNs);
        }
    }

    @Override
    public void setEndpoint(SessionEndpoint endpoint) {
        disconnect("the venue's address changed");
        connector.setAddress(endpoint.address());
    }

    @Override
    public void pollConnection(long nowNs) {
        // A connection outlasts the trading hours until the venue ends it, because the day's last reports may follow
        // them.
        isVenueClosed = connection == null && schedule.isClosed();
        pollTimer(nowNs);
        if (!journal.isDownDuringDay()) {
            backoff.recordSessionUp(nowNs);
        }
        if (connection != null) {
            superviseConnection(connection, nowNs);
        } else if (isVenueClosed) {
            connector.recordClosedVenue(nowNs);
        } else if (mayConnect(nowNs)) {
            connect(nowNs);
        } else {
            connector.probeVenue(nowNs);
        }
        boolean isLoggingOn =
                mayConnect(nowNs) && connector.hasLastAttemptSucceeded() && getPhase() == Phase.CONNECTING;
        boolean hasLogonFailed = logonFailures.pollFailure(journal.isDownDuringDay(), isLoggingOn, nowNs);
        isCountedAsReachable = isVenueClosed || connector.countsAsReachable(entries.isServing(), hasLogonFailed, nowNs);
    }

    @Override
    public int sendRequests(long nowNs) {
        return connection == null ? 0 : connection.sendRequests(nowNs);
    }

    @Override
    public int receiveReports(int maxMessageCount) {
        int messageCount = connection == null ? 0 : connection.receiveReports(maxMessageCount, clock.nanoTime());
        pollOutcome();
        return messageCount;
    }

    @Override
    public long getPollDelayNs(long nowNs) {
        if (connection == null) {
            return mayConnect(nowNs) && !isVenueClosed ? CONNECT_POLL_INTERVAL_NS : Long.MAX_VALUE;
        }
        return connection.getPollDelayNs(nowNs);
    }

    @Override
    public boolean isReachable() {
        return connector.hasLastAttemptSucceeded();
    }

    @Override
    public boolean isDirectlyReachable() {
        return isCountedAsReachable;
    }

    @Override
    public boolean isLogonRefused() {
        return !isCountedAsReachable && logonFailures.isRefused();
    }

    @Override
    public Phase getPhase() {
        return connection == null ? Phase.CONNECTING : connection.getPhase();
    }

    @Override
    public String getLastFailure() {
        return connector.getLastFailure();
    }

    /** A Logout Request has no reply, so nothing delays the handover. */
    @Override
    public void logOut(long pauseNs) {
        pauseEndTimeNs = clock.nanoTime() + pauseNs;
        disconnect("the gateway logged out");
    }

    @Override
    public void endLogon() {
        disconnect("the login did not complete");
    }

    @Override
    public void close() {
        entries.setEpoch(0);
        disconnect("the session was closed");
        connector.close();
    }

    private boolean mayConnect(long nowNs) {
        return entries.isServing() && nowNs - pauseEndTimeNs >= 0;
    }

    /** The first one tells the state machine what OUCH cannot express, even if the venue is unreachable. */
    private void pollTimer(long nowNs) {
        if (entries.isServing() && journal.hasCapacity() && (timer.pollTick(nowNs) || isFirstTimerDue)) {
            if (isFirstTimerDue) {
                journal.appendFeatures(features);
            }
            isFirstTimerDue = false;
            entries.appendControl(isVenueClosed ? OuchControlType.CLOSED_TIMER : OuchControlType.TIMER, 0);
        }
    }

    private void connect(long nowNs) {
        Socket socket = connector.pollSocket(nowNs);
        logFailure();
        if (socket != null) {
            journal.appendFeatures(features);
            connection = new OuchConnection(socket, resources, nowNs);
        }
    }

    private void superviseConnection(OuchConnection current, long nowNs) {
        if (current.hasRecentInput()) {
            connector.recordContact(nowNs);
        }
        current.pollSession(nowNs);
        if (current.getPhase() == Phase.SENDING) {
            connector.recordOpenSession(nowNs);
            logonFailures.recordOpenSession();
        }
        pollOutcome();
    }

    private void disconnect(String cause) {
        if (connection != null) {
            connection.endConnection(OuchConnection.Outcome.ENDED, cause);
            pollOutcome();
        }
    }

    private void pollOutcome() {
        OuchConnection ended = connection;
        OuchConnection.Outcome outcome = ended == null ? null : ended.getOutcome();
        if (ended == null || outcome == null) {
            return;
        }
        connection = null;
        if (entries.isServing()) {
            entries.appendControl(OuchControlType.DISCONNECT, 0);
        }
        recordOutcome(outcome, ended.isLoggedIn(), clock.nanoTime());
        loggedFailure = ended.getPhase() == Phase.SENDING ? "" : loggedFailure;
        connector.recordFailure(ended.getFailure());
        logFailure();
    }

    private void recordOutcome(OuchConnection.Outcome outcome, boolean wasLoggedIn, long nowNs) {
        if (outcome == OuchConnection.Outcome.PROBED) {
            backoff.forgetRefusals();
            connector.restartAttempts(nowNs);
        } else if (outcome == OuchConnection.Outcome.ABANDONED) {
            logonFailures.recordOutcome(LogonFailures.Outcome.UNANSWERED);
            if (wasLoggedIn) {
                backoff.recordAbandonedLogon(nowNs);
            }
        } else if (outcome != OuchConnection.Outcome.ENDED && !wasLoggedIn) {
            // Only wrong credentials can be this replica's fault.
            boolean isRefused = outcome == OuchConnection.Outcome.NOT_AUTHORIZED;
            backoff.recordRefusal(isRefused, nowNs);
            logonFailures.recordOutcome(isRefused ? LogonFailures.Outcome.REFUSED : LogonFailures.Outcome.CLOSED);
        }
        if (!wasLoggedIn) {
            connector.recordFailedLogon(nowNs);
        }
    }

    /** Retries that fail alike are logged once. */
    private void logFailure() {
        if (!connector.getLastFailure().equals(loggedFailure)) {
            loggedFailure = connector.getLastFailure();
            LOG.info("Session {} is disconnected: {}", journal.getSessionId(), loggedFailure);
        }
    }
}
