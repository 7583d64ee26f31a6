package com.rakestone.venue;

import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueEndOfDayDecoder;
import com.rakestone.protocol.sbe.VenueHeartbeatDecoder;
import com.rakestone.protocol.sbe.VenueHeartbeatEncoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedEncoder;
import com.rakestone.protocol.sbe.VenueLogonDecoder;
import com.rakestone.protocol.sbe.VenueLogonRefusedEncoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.protocol.sbe.VenueSessionQueryDecoder;
import com.rakestone.protocol.sbe.VenueSessionReplyEncoder;
import com.rakestone.protocol.sbe.VenueStatusQueryDecoder;
import com.rakestone.protocol.sbe.VenueUsedIdQueryDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import com.rakestone.venue.session.ReportCursor;
import com.rakestone.venue.session.Session;
import com.rakestone.venue.session.StatusResponder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** A gateway's connection to the trade port. It carries at most one logon, and enforces the fence on every frame. */
final class TradeConnection extends VenueConnection {
    private static final int MAX_LOGON_REPLY_LENGTH = Frame.HEADER_LENGTH + VenueLogonAcceptedEncoder.BLOCK_LENGTH;

    /** The logon count of a connection whose logon was refused. No session has it. */
    private static final long REFUSED = -1;

    private final VenueLogonDecoder logonDecoder = new VenueLogonDecoder();
    private final VenueLogonAcceptedEncoder acceptedEncoder = new VenueLogonAcceptedEncoder();
    private final VenueLogonRefusedEncoder refusedEncoder = new VenueLogonRefusedEncoder();
    private final StatusResponder statusResponder = new StatusResponder();
    private final RequestDecoder requestDecoder;
    private final RequestPrefetcher prefetcher;
    private final VenueSwitches switches;
    private final Throttle throttle;
    private final String venueName;

    private @Nullable Session session;
    private long epoch;
    private long logonCount = REFUSED;

    /** The last report that the gateway had applied at its logon. */
    private long confirmedSequence;

    /** Set from an accepted logon until the gateway has been told that it is fenced. */
    private @Nullable ReportCursor reportCursor;

    TradeConnection(Connection connection, VenueState state, Market market, NanoClock clock, VenueOptions options) {
        super(connection, state, market, clock);
        switches = options.switches();
        venueName = options.name();
        requestDecoder = new RequestDecoder(state.getLedger());
        prefetcher = new RequestPrefetcher(state, market);
        throttle = new Throttle(switches.maxRequestsPerSecond(), clock.nanoTime());
    }

    @Override
    boolean handleFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueHeartbeatDecoder.TEMPLATE_ID) {
            return connection.claim(type, VenueHeartbeatEncoder.BLOCK_LENGTH) != Connection.BACK_PRESSURED;
        }
        if (type == VenueLogonDecoder.TEMPLATE_ID && isValidLogon(buffer, offset, length)) {
            return handleLogon(logonDecoder);
        }
        if (type == VenueSessionQueryDecoder.TEMPLATE_ID && length >= VenueSessionQueryDecoder.BLOCK_LENGTH) {
            return answerSessionQuery(new VenueSessionQueryDecoder()
                    .wrap(buffer, offset, length, 0)
                    .sessionId());
        }
        if (session == null) {
            refuseFrame(type, length);
            return true;
        }
        if (type == VenueUsedIdQueryDecoder.TEMPLATE_ID && length >= VenueUsedIdQueryDecoder.BLOCK_LENGTH) {
            return session.getUsedIds()
                    .answerQuery(
                            new VenueUsedIdQueryDecoder()
                                    .wrap(buffer, offset, length, 0)
                                    .previousStrategyId(),
                            connection);
        }
        prefetcher.prefetchBatch(connection, session.getId());
        LedgerRow row = state.beginRow(session.getId(), epoch);
        boolean isQuery =
                type == VenueStatusQueryDecoder.TEMPLATE_ID && statusResponder.isValidQuery(buffer, offset, length);
        if (!isQuery && !requestDecoder.decodeRequest(type, buffer, offset, length, row)) {
            refuseFrame(type, length);
        } else if (isFenced(session)) {
            state.recordRow(LedgerRowType.FENCED, Reason.NONE);
        } else if (isQuery) {
            return statusResponder.answerQuery(session, buffer, offset, connection);
        } else {
            processRequest(session, type, row);
        }
        return true;
    }

    @Override
    int appendReports(long nowNs) {
        if (session == null || reportCursor == null) {
            return 0;
        }
        if (!isFenced(session)) {
            return reportCursor.sendReports(connection, nowNs);
        }
        if (offerRefusal(session)) {
            reportCursor = null;
        }
        return 0;
    }

    @Override
    boolean hasLogon() {
        return session != null;
    }

    @Override
    void onClosed() {
        if (session != null && !isFenced(session)) {
            market.onDisconnect(session.getId());
        }
    }

    private boolean answerSessionQuery(int sessionId) {
        if (connection.getSendSpace() < Frame.HEADER_LENGTH + VenueSessionReplyEncoder.BLOCK_LENGTH) {
            return false;
        }
        Session queriedSession = state.findSession(sessionId);
        connection
                .claimMessage(new VenueSessionReplyEncoder())
                .epoch(queriedSession == null ? 0 : queriedSession.getEpoch())
                .lastRequestNumber(queriedSession == null ? 0 : queriedSession.getLastRequestNumber());
        return true;
    }

    private boolean isFenced(Session ownSession) {
        return ownSession.getLogonCount() != logonCount;
    }

    private void processRequest(Session ownSession, int type, LedgerRow row) {
        // A cancel uses the allowance, but is never rejected for exceeding it.
        Reason rejection = throttle.tryAcquire(getReadTimeNs()) ? Reason.NONE : Reason.VENUE_THROTTLE;
        if (ownSession.getLastBlockSequence() > confirmedSequence) {
            rejection = Reason.VENUE_DIRECT_CANCEL;
        }
        switch (type) {
            case VenueNewOrderDecoder.TEMPLATE_ID ->
                market.submitOrder(row, requestDecoder.getTimeInForce(), rejection);
            case VenueCancelOrderDecoder.TEMPLATE_ID -> market.cancelOrder(row);
            case VenueReplaceOrderDecoder.TEMPLATE_ID -> market.replaceOrder(row, rejection);
            case VenueEndOfDayDecoder.TEMPLATE_ID -> market.closeDay(row);
            default -> throw new IllegalStateException("frame type " + type + " is not a request");
        }
    }

    private boolean isValidLogon(DirectBuffer buffer, int offset, int length) {
        logonDecoder.wrap(buffer, offset, length, VenueLogonDecoder.SCHEMA_VERSION);
        return length >= VenueLogonDecoder.BLOCK_LENGTH
                && logonDecoder.sessionId() > 0
                && logonDecoder.epoch() > 0
                && logonDecoder.lastReportSequence() >= 0;
    }

    private boolean handleLogon(VenueLogonDecoder logon) {
        if (connection.getSendSpace() < MAX_LOGON_REPLY_LENGTH) {
            return false;
        }
        Session requestedSession = state.getSession(logon.sessionId());
        boolean isFirstLogon = session == null;
        if (isFirstLogon) {
            session = requestedSession;
            epoch = logon.epoch();
        }
        state.beginRow(logon.sessionId(), logon.epoch()).setField(LedgerField.LOGON_NUMBER, logon.logonNumber());
        if (isFirstLogon && requestedSession.acceptsLogon(logon.epoch(), logon.logonNumber())) {
            state.recordRow(LedgerRowType.LOGON, Reason.NONE);
            completeLogon(requestedSession, logon);
        } else {
            state.recordRow(LedgerRowType.LOGON_REFUSED, Reason.NONE);
            offerRefusal(requestedSession);
        }
        return true;
    }

    private void completeLogon(Session ownSession, VenueLogonDecoder logon) {
        // The logon ends the previous one, whose connection may never be seen to close.
        market.onDisconnect(ownSession.getId());
        if (logon.cancelsOrders() != 0) {
            market.cancelOrders(ownSession.getId(), Reason.VENUE_BREAK);
        }
        logonCount = ownSession.getLogonCount();
        long retainedSequence = state.getIncarnations().findRetainedSequence(ownSession, logon.incarnation());
        confirmedSequence = Math.min(logon.lastReportSequence(), retainedSequence);
        reportCursor = new ReportCursor(
                ownSession, confirmedSequence, TimeUnit.MICROSECONDS.toNanos(switches.reportLatencyUs()));
        connection
                .claimMessage(acceptedEncoder)
                .lastRequestNumber(ownSession.getLastRequestNumber())
                .lastReportSequence(ownSession.getLastReportSequence())
                .maxRequestsPerSecond(switches.maxRequestsPerSecond())
                .incarnation(state.getIncarnations().getLatestIncarnation())
                .retainedReportSequence(retainedSequence)
                .venueName(venueName);
    }

    private boolean offerRefusal(Session refusingSession) {
        int offset = connection.claim(VenueLogonRefusedEncoder.TEMPLATE_ID, VenueLogonRefusedEncoder.BLOCK_LENGTH);
        if (offset != Connection.BACK_PRESSURED) {
            refusedEncoder.wrap(connection.getSendBuffer(), offset).epoch(refusingSession.getEpoch());
        }
        return offset != Connection.BACK_PRESSURED;
    }
}
