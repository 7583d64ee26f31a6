package com.rakestone.fixvenue;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.market.Market;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;

/** The application of the lean sessions: it passes their requests to the {@link RequestProcessor}, and its reports back. */
final class LeanMarket {
    @SuppressWarnings("ArrayRecordComponent")
    private record DelayedReport(long rowTimeNs, LeanSession session, char type, byte[] body) {}

    private final Queue<DelayedReport> delayedReports = new ArrayDeque<>();
    private final IntFunction<@Nullable LeanSession> sessionLookup;
    private final LeanRequestParser parser;
    private final ReportEncoder encoder;
    private final EpochClock wallClock;
    private final long reportLatencyNs;
    private final RequestProcessor processor;
    private final RequestBatch batch = new RequestBatch();
    private long timeNs;
    private boolean isStopped;

    LeanMarket(
            FixVenueOptions options,
            Ledger ledger,
            VenueSizes sizes,
            long nowNs,
            EpochClock wallClock,
            RandomGenerator random,
            IntFunction<@Nullable LeanSession> sessionLookup) {
        this.wallClock = wallClock;
        this.sessionLookup = sessionLookup;

        encoder = new ReportEncoder(options.fix(), options.switches().fixFillAttributes());
        reportLatencyNs = TimeUnit.MICROSECONDS.toNanos(options.switches().reportLatencyUs());
        processor = new RequestProcessor(options, ledger, sizes, nowNs, random, this::sendReport);
        parser = new LeanRequestParser(options.fix(), processor.getScales());
    }

    void setSymbols(List<SymbolDefinition> symbols) {
        processor.setSymbols(symbols);
    }

    /** Sets the time of the rows that follow. */
    void setTimeNs(long nowNs) {
        timeNs = nowNs;
        processor.setTimeNs(nowNs);
    }

    /** Applies cancel-on-disconnect to the logons that a restart has ended. */
    void endPreviousLogons() {
        processor.getMarket().onDisconnect(Market.ALL_SESSIONS);
    }

    /** Sends the background orders and the delayed reports that are due. */
    void advanceTime(long nowNs) {
        if (!isStopped) {
            processor.getMarket().advanceTime(nowNs);
        }
        sendDelayedReports(nowNs - reportLatencyNs);
    }

    /** Sends every report. Afterwards only a request adds rows, and its reports are not delayed. */
    void stopTrading() {
        isStopped = true;
        sendDelayedReports(Long.MAX_VALUE);
    }

    boolean isStopped() {
        return isStopped;
    }

    void onLogon(LeanSession session) {
        processor.recordLogon(session.id);
    }

    void onLogout(LeanSession session) {
        if (!isStopped) {
            processor.getMarket().onDisconnect(session.id);
        }
    }

    /**
     * Takes a plain request whose reports will follow at once, or returns false. The caller must call {@link #processBatch}
     * before it does anything else to any session or to the market.
     */
    boolean tryAddToBatch(LeanSession session, InboundMessage message) {
        if (reportLatencyNs > 0 || !parser.tryParse(message, batch.requests[batch.size])) {
            return false;
        }
        batch.sessionIds[batch.size] = session.id;
        batch.arrivalTimesNs[batch.size++] = timeNs;
        if (batch.size == RequestBatch.CAPACITY) {
            processBatch();
        }
        return true;
    }

    void processBatch() {
        if (batch.size > 0) {
            processor.processBatch(batch);
        }
    }

    void onApplicationMessage(LeanSession session, InboundMessage message)
            throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        if (message.getType() != MessageTypes.STATUS_REQUEST) {
            processor.processRequest(parser.parseRequest(message), session.id);
            return;
        }
        Message answer = processor.answerStatusRequest(message.getParsedMessage(), session.id);
        // A status follows every report that it reflects.
        sendDelayedReports(Long.MAX_VALUE);
        FieldWriter body = session.output.beginBody();
        answer.iterator()
                .forEachRemaining(field ->
                        body.putString(field.getTag(), field.getObject().toString()));
        session.output.sendApplicationMessage(MessageTypes.EXECUTION_REPORT);
    }

    private void sendReport(FixReport report) {
        // The ledger can have open orders of a session that the configuration no longer has.
        LeanSession session = sessionLookup.apply(report.row.getSessionId());
        if (session == null) {
            return;
        }
        FieldWriter body = session.output.beginBody();
        long delayNs = isStopped ? 0 : reportLatencyNs;
        char type = encoder.encodeReport(report, wallClock.time() + TimeUnit.NANOSECONDS.toMillis(delayNs), body);
        if (delayNs == 0) {
            session.output.sendApplicationMessage(type);
        } else {
            delayedReports.add(
                    new DelayedReport(report.row.getTimeNs(), session, type, Arrays.copyOf(body.bytes, body.length)));
        }
    }

    private void sendDelayedReports(long maxRowTimeNs) {
        while (!delayedReports.isEmpty() && delayedReports.element().rowTimeNs() <= maxRowTimeNs) {
            DelayedReport report = delayedReports.remove();
            report.session().output.beginBody().appendBytes(report.body(), 0, report.body().length);
            report.session().output.sendApplicationMessage(report.type());
        }
    }
}
