package com.rakestone.ouchvenue;

import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One accepted login: the requests of one connection, and its position in the account's reports. */
public final class OuchLogin implements AutoCloseable {
    /** Bounds the work of one read from the ledger, which also has the other accounts' reports. */
    private static final int MAX_SCAN_COUNT = 4096;

    private static final Pattern DAY_ANNOUNCEMENT = Pattern.compile("trading day ([0-9]{8})");

    final OuchAccount account;

    private final OuchExchange exchange;
    private final Ledger ledger;
    private final ReportLog log;
    private final Runnable listener;
    private @Nullable LedgerReader reader;

    /** The sequence of the account's next report in {@link #reader}. */
    private long readerSequence;

    private long nextSequence;
    private int tradingDay;
    private boolean isClosed;

    OuchLogin(OuchExchange exchange, Ledger ledger, OuchAccount account, long requestedSequence, Runnable listener) {
        this.exchange = exchange;
        this.ledger = ledger;
        this.account = account;
        this.listener = listener;
        log = account.log;
        long lastSequence = log.getCommittedSequence();
        nextSequence =
                requestedSequence == 0 ? Math.max(1, lastSequence) : Math.min(requestedSequence, lastSequence + 1);
    }

    /** Returns the sequence of the report that {@link #readReport} returns next. */
    public long getNextSequence() {
        return nextSequence;
    }

    /**
     * Processes the remaining bytes of {@code message} as one OUCH request, unless the login or its session has ended.
     *
     * @param arrivalTimeNs the time of its ledger rows, from the exchange's clock
     */
    public void processMessage(ByteBuffer message, long arrivalTimeNs) throws MalformedInputException {
        if (!isClosed && !log.isEnded()) {
            exchange.processMessage(account, tradingDay, message, arrivalTimeNs);
        }
    }

    /** The text of a Debug packet can state the trading day of the following orders, which affects only their ledger rows. */
    public void processDebugText(CharSequence text) {
        Matcher matcher = DAY_ANNOUNCEMENT.matcher(text);
        if (matcher.matches()) {
            tradingDay = Integer.parseInt(matcher.group(1));
        }
    }

    public boolean hasReport() {
        return !isClosed && nextSequence <= log.getCommittedSequence();
    }

    /**
     * Returns the next committed report, which is valid until the next call on the exchange or a login. During a replay from
     * the ledger, the result can be null although {@link #hasReport} is true.
     */
    public @Nullable ByteBuffer readReport() {
        if (!hasReport()) {
            return null;
        }
        ByteBuffer report = log.findReport(nextSequence);
        if (report == null) {
            report = readFromLedger();
        } else {
            reader = null;
        }
        nextSequence += report == null ? 0 : 1;
        return report;
    }

    /** Returns whether the session has ended and its last report has been read. */
    public boolean isAtEndOfSession() {
        return log.isEnded() && !hasReport();
    }

    /** A second login can also close this one. The caller then closes the connection. */
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        isClosed = true;
        exchange.removeLogin(this);
    }

    void notifyListener() {
        listener.run();
    }

    private @Nullable ByteBuffer readFromLedger() {
        if (reader == null) {
            ReportLog.IndexEntry entry = log.findIndexEntry(nextSequence);
            reader = ledger.createReader(entry.blockOffset());
            readerSequence = entry.sequence();
        }
        for (int scanCount = 0; scanCount < MAX_SCAN_COUNT; scanCount++) {
            ByteBuffer message = Objects.requireNonNull(reader.readMessage());
            if (reader.getMessageSessionId() == account.sessionId && readerSequence++ == nextSequence) {
                return message;
            }
        }
        return null;
    }
}
