package com.rakestone.bench.load;

import com.rakestone.bench.spool.RequestReader;
import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.ClusterConfiguration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;

/** One strategy's FIX session. One thread sends its requests, whose ClOrdID is their ID in the trace, and another records its reports. */
final class FixStrategyReplay {
    private final int strategyId;
    private final SessionID sessionId;
    private final Spool spool;
    private final List<String> names;
    private final ControlFile control;
    private final RequestReader requests;
    private final LongHashSet sentIds = new LongHashSet();
    private @Nullable TraceRow nextRequest;

    // Guarded by this.
    private final LongHashSet answeredIds = new LongHashSet();
    private final List<FixReport> reports = new ArrayList<>();

    FixStrategyReplay(int strategyId, SessionID sessionId, Spool spool, List<String> names, ControlFile control) {
        this.strategyId = strategyId;
        this.sessionId = sessionId;
        this.spool = spool;
        this.names = names;
        this.control = control;
        requests = new RequestReader(spool.openRequestFile(strategyId), strategyId, names);
        nextRequest = requests.readRow();
    }

    void reportReady() {
        control.setCounter(strategyId, Counter.READY, 1);
    }

    /** Without a logon, QuickFIX/J stores a request for the resend. Returns the number of requests. */
    int sendDueRequests(LatencyHistogram sendLag) {
        long startTimeNs = control.getStartTimeNs();
        int requestCount = 0;
        while (nextRequest != null
                && startTimeNs != ControlFile.NOT_STARTED
                && requestCount < StrategyReplay.MAX_REQUESTS_PER_CYCLE) {
            long lagNs = System.nanoTime() - startTimeNs - TimeUnit.MICROSECONDS.toNanos(nextRequest.timeUs);
            if (lagNs < 0) {
                break;
            }
            sendLag.recordNs(lagNs);
            Message message = createMessage(nextRequest);
            if (!sentIds.add(nextRequest.clientOrderId)) {
                // A retry may share the original's answer, so only the checker counts its own.
                message.getHeader().setBoolean(97, true);
                countAnswer();
            }
            Session.lookupSession(sessionId).send(message);
            control.incrementCounter(strategyId, Counter.SENT);
            nextRequest = requests.readRow();
            requestCount++;
        }
        return requestCount;
    }

    synchronized void recordReport(Message message) throws FieldNotFound {
        FixReport report = FixReport.decode(message, System.nanoTime(), reports.size());
        reports.add(report);
        control.incrementCounter(
                strategyId, report.kind() == FixReport.Kind.FILLED ? Counter.FILLS : Counter.ORDER_EVENTS);
        if (answeredIds.add(report.traceId())) {
            countAnswer();
            if (report.kind() == FixReport.Kind.REFUSED) {
                control.incrementCounter(strategyId, Counter.DENIED);
            }
        }
    }

    synchronized void writeHistory(ClusterConfiguration configuration) {
        requests.close();
        new FixHistory(strategyId, reports).writeFiles(configuration, spool, names);
    }

    private synchronized void countAnswer() {
        control.incrementCounter(strategyId, Counter.ANSWERED);
    }

    static Message createMessage(TraceRow row) {
        Message message = new Message();
        message.getHeader()
                .setString(
                        35,
                        switch (row.action) {
                            case NEW -> "D";
                            case CANCEL -> "F";
                            case REPLACE -> "G";
                            case CANCEL_ALL -> "q";
                        });
        message.setString(11, Long.toString(row.clientOrderId));
        message.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC));
        if (row.action == Action.CANCEL_ALL) {
            message.setChar(530, '7');
        } else if (row.action != Action.NEW) {
            message.setString(41, Long.toString(row.origClientOrderId));
        }
        if (row.action == Action.NEW || row.action == Action.REPLACE) {
            message.setString(1, row.account);
            message.setString(100, row.venue);
            message.setString(55, row.symbol);
            message.setChar(
                    54,
                    switch (row.side) {
                        case BUY -> '1';
                        case SELL_SHORT -> '5';
                        default -> '2';
                    });
            message.setString(38, row.scale.formatQuantity(row.quantity));
            message.setChar(40, '2');
            message.setString(44, row.scale.formatPrice(row.price));
            message.setChar(
                    59,
                    switch (row.timeInForce) {
                        case AT_THE_OPEN -> '2';
                        case IOC -> '3';
                        case FOK -> '4';
                        case AT_THE_CLOSE -> '7';
                        default -> '0';
                    });
        }
        return message;
    }
}
