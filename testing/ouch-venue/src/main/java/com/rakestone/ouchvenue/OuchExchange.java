package com.rakestone.ouchvenue;

import com.rakestone.config.OuchSwitches;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.storage.disk.Disk;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.BernoulliSampler;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.NanoClock;

/**
 * The OUCH layer of the venue, without framing or sockets, so that any SoupBinTCP server can run it. One thread uses it and
 * its logins: it passes requests to {@link OuchLogin#processMessage}, calls {@link #doWork}, and sends what
 * {@link OuchLogin#readReport} returns.
 */
public final class OuchExchange implements AutoCloseable {
    private final Request request = new Request();
    private final OuchVenueOptions options;
    private final NanoClock clock;
    private final long unixTimeOffsetNs;
    private final Ledger ledger;
    private final VenueState state;
    private final Market market;
    private final SessionState sessionState;
    private final ReportWriter writer;
    private final TradingSchedule schedule;
    private final Listings listings;
    private final DelayedEvents events;
    private final RequestHandler handler;

    /** Never read. Storing the loaded values keeps the compiler from removing the loads. */
    long loadSink;

    /** Ignores the rows of the recovery, whose reports the ledger already has. */
    private Consumer<LedgerRow> rowObserver = row -> {};

    /**
     * Rebuilds the venue from the ledger on {@code disk}. It lists no symbol until {@link #setSymbols}.
     *
     * @param random decides the background orders and the switches
     * @param startUnixTimeNs the current time, from which the reports' timestamps follow
     */
    public OuchExchange(
            OuchVenueOptions options, Disk disk, NanoClock clock, RandomGenerator random, long startUnixTimeNs) {
        options.checkSwitches();
        this.options = options;
        this.clock = clock;
        long nowNs = clock.nanoTime();
        unixTimeOffsetNs = startUnixTimeNs - nowNs;
        ledger = new Ledger(disk, options.ledgerHeader(), options.sizes().bufferCapacity());
        try {
            // The report logs serve replays, so the state needs no history.
            state = new VenueState(
                    options.ledgerHeader().venueId(),
                    ledger,
                    options.sizes().expectedOrderCount(),
                    1,
                    (row, orders) -> rowObserver.accept(row));
            // A Broken Trade needs the UserRefNum of its execution, so DelayedEvents schedules the busts.
            market = new Market(
                    state, options.venueSwitches().withOverrides(List.of("bust_probability=0")), random, nowNs);
            sessionState = new SessionState(options, ledger, nowNs);
            writer = new ReportWriter(sessionState);
            schedule = new TradingSchedule(ledger, sessionState);
            listings = new Listings(ledger);
            BernoulliSampler sampler = new BernoulliSampler(random);
            OrderEditor editor = new OrderEditor(state, writer, listings);
            events = new DelayedEvents(
                    options.ouchSwitches(), sampler, market, state.getBook().getOrders(), sessionState, writer, editor);
            MatchReporter reporter =
                    new MatchReporter(options, sampler, state, sessionState.directory, writer, editor, events);
            ArrivalRows arrivals = new ArrivalRows(options.groupIdsByAccount(), state, listings, schedule);
            handler = new RequestHandler(
                    state,
                    market,
                    sessionState.directory,
                    schedule,
                    listings,
                    arrivals,
                    writer,
                    editor,
                    events,
                    reporter);
            rowObserver = reporter::observeRow;
            recoverReports();
            resumeTrading(startUnixTimeNs);
        } catch (RuntimeException error) {
            ledger.close();
            throw error;
        }
    }

    public void setSymbols(List<SymbolDefinition> symbols) {
        market.setSymbols(symbols);
        listings.replaceAll(symbols);
    }

    /** Returns the ID of the SoupBinTCP session, which is the trading day as YYYYMMDD. */
    public String getSessionName() {
        return Integer.toString(schedule.getTradingDay());
    }

    /**
     * Takes the fields of a Login Request, with or without their padding.
     *
     * @param listener runs when the login has new reports, is evicted, or its session ends; it must not call the exchange
     */
    public OuchLogin logIn(
            String username, String password, String requestedSession, long requestedSequence, Runnable listener)
            throws LoginRejectedException {
        OuchAccount account = options.credentials().stream()
                .filter(credentials -> credentials.matchesLogin(username, password))
                .findFirst()
                .map(credentials -> sessionState.getAccount(credentials.sessionId()))
                .orElseThrow(() -> new LoginRejectedException(LoginRejectedException.NOT_AUTHORIZED));
        OuchSwitches.SecondLogin mode = options.ouchSwitches().secondLogin();
        boolean isRefused = schedule.getPhase() == TradingSchedule.Phase.SESSION_ENDED
                || !(requestedSession.isBlank() || requestedSession.strip().equals(getSessionName()))
                || (mode == OuchSwitches.SecondLogin.REFUSE && !account.logins.isEmpty());
        if (!isRefused && mode == OuchSwitches.SecondLogin.EVICT) {
            account.notifyLogins();
            List.copyOf(account.logins).forEach(OuchLogin::close);
        }
        setTime(clock.nanoTime());
        state.beginRow(account.sessionId, ArrivalRows.NO_EPOCH);
        state.recordRow(isRefused ? LedgerRowType.LOGON_REFUSED : LedgerRowType.LOGON, Reason.NONE);
        if (isRefused) {
            throw new LoginRejectedException(LoginRejectedException.SESSION_NOT_AVAILABLE);
        }
        OuchLogin login = new OuchLogin(this, ledger, account, requestedSequence, listener);
        account.logins.add(login);
        return login;
    }

    /** Runs the background orders and the due events, writes the ledger, and releases its reports. Returns 0 if it wrote nothing. */
    public int doWork() {
        long nowNs = clock.nanoTime();
        setTime(nowNs);
        market.advanceTime(nowNs);
        events.runDueEvents();
        return sessionState.commitReports() ? 1 : 0;
    }

    /** Cancels every order of the session, as the venue's desk does at a member's request. */
    public void cancelOrders(int sessionId) {
        setTime(clock.nanoTime());
        market.cancelOrders(sessionId, Reason.VENUE_UNSOLICITED);
    }

    /** Sends End of Day and cancels every order, unless the day has ended. Logins, replays and busts continue. */
    public void endDay() {
        if (schedule.getPhase() == TradingSchedule.Phase.OPEN) {
            writeSystemEvents('E');
            market.cancelOrders(Market.ALL_SESSIONS, Reason.DAY_EXPIRED);
            schedule.recordChange(schedule.getTradingDay(), TradingSchedule.Phase.DAY_ENDED);
        }
    }

    /** Ends the day, and then the SoupBinTCP session. Every login is rejected until {@link #startDay}. */
    public void endSession() {
        endDay();
        events.clear();
        schedule.recordChange(schedule.getTradingDay(), TradingSchedule.Phase.SESSION_ENDED);
    }

    /** Ends the current session, and starts that of {@code tradingDay}, in which sequences and UserRefNums start at 1. */
    public void startDay(int tradingDay) {
        if (tradingDay <= schedule.getTradingDay()) {
            throw new IllegalArgumentException(
                    "tradingDay " + tradingDay + " must be after " + schedule.getTradingDay());
        }
        endSession();
        schedule.recordChange(tradingDay, TradingSchedule.Phase.OPEN);
        writeSystemEvents('S');
        sessionState.commitReports();
    }

    /** Busts {@code fill}, a FILLED row of the current session, but not the other side of its trade. It reads the whole ledger. */
    public void bustFill(LedgerRow fill) {
        sessionState.commitReports();
        Map<Long, ClOrdId> idsByUserRefNum = new HashMap<>();
        LedgerReader reader = ledger.createReader();
        for (ByteBuffer report = reader.readMessage(); report != null; report = reader.readMessage()) {
            byte type = reader.getMessageSessionId() == fill.getSessionId() ? report.get(0) : 0;
            if ((type == 'A' || type == 'U')
                    && (report.get(type == 'A' ? 13 : 17) == 'B') == (fill.getSide() == Side.BUY)) {
                long userRefNum = Request.getUnsignedInt(report, type == 'A' ? 9 : 13);
                idsByUserRefNum
                        .computeIfAbsent(userRefNum, key -> new ClOrdId())
                        .decode(report, type == 'A' ? 48 : 52, userRefNum);
            } else if (type == 'E'
                    && report.getLong(26) == fill.getExecutionId()
                    && idsByUserRefNum.containsKey(Request.getUnsignedInt(report, 9))) {
                long userRefNum = Request.getUnsignedInt(report, 9);
                setTime(clock.nanoTime());
                events.bustFill(
                        new LedgerRow().copyFrom(fill),
                        userRefNum,
                        Objects.requireNonNull(idsByUserRefNum.get(userRefNum)));
                return;
            }
        }
        throw new IllegalArgumentException("the ledger has no execution with match number " + fill.getExecutionId());
    }

    @Override
    public void close() {
        ledger.close();
    }

    void processMessage(OuchAccount account, int tradingDay, ByteBuffer message, long arrivalTimeNs)
            throws MalformedInputException {
        request.decode(message);
        request.tradingDay = tradingDay;
        setTime(arrivalTimeNs);
        handler.processRequest(account, request, arrivalTimeNs);
    }

    void prefetchOrders(OuchAccount account, int[] userRefNums, int count) {
        loadSink += sessionState.directory.prefetchOrders(
                account.sessionId, userRefNums, count, state.getBook().getOrders());
    }

    void removeLogin(OuchLogin login) {
        if (login.account.logins.remove(login) && login.account.logins.isEmpty()) {
            setTime(clock.nanoTime());
            market.onDisconnect(login.account.sessionId);
        }
    }

    private void recoverReports() {
        for (OuchVenueOptions.Credentials credentials : options.credentials()) {
            sessionState.getAccount(credentials.sessionId()).defaultLedgerAccountId =
                    ledger.internAccount(credentials.username());
        }
        LedgerReader reader = ledger.createReader();
        for (ByteBuffer message = reader.readMessage(); message != null; message = reader.readMessage()) {
            if (reader.getMessageSessionId() == TradingSchedule.LEDGER_SESSION_ID) {
                schedule.applyChange(message);
            } else {
                sessionState.applyReport(reader.getMessageSessionId(), message, reader.getBlockOffset());
            }
        }
    }

    private void resumeTrading(long startUnixTimeNs) {
        setTime(clock.nanoTime());
        state.recordStart(startUnixTimeNs);
        if (schedule.getTradingDay() == 0) {
            startDay(options.firstTradingDay());
        }
        handler.completePendingCancels();
        // A restart has ended every login.
        market.onDisconnect(Market.ALL_SESSIONS);
        sessionState.commitReports();
    }

    private void writeSystemEvents(char eventCode) {
        setTime(clock.nanoTime());
        sessionState.getAccounts().forEach(account -> writer.writeSystemEvent(account.sessionId, eventCode));
    }

    private void setTime(long nowNs) {
        state.setTimeNs(nowNs);
        events.setTimeNs(nowNs);
        writer.setUnixTimeNs(nowNs + unixTimeOffsetNs);
    }
}
