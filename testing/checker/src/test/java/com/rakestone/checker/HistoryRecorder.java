package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** Builds the rows of a history step by step. Each step returns its row, so that a test can plant a violation in it. */
public final class HistoryRecorder {
    public static final long START_TIME_NS = 1_000_000_000_000L;
    public static final long UNLIMITED = Long.MAX_VALUE;
    public static final String ACCOUNT = "FUND";
    public static final String SYMBOL = "ACME";

    public final List<TraceRow> trace = new ArrayList<>();
    public final List<EventRow> events = new ArrayList<>();
    public final List<VenueRow> ledger = new ArrayList<>();
    public final RunMetadata.Builder metadata = RunMetadata.builder(START_TIME_NS);

    /** The band of {@link #SYMBOL} is from 10 to 30. */
    public List<SymbolDefinition> symbols = List.of(createSymbol(SYMBOL));

    public LimitTable limits = createLimits(UNLIMITED, UNLIMITED, UNLIMITED);
    public ToIntFunction<TraceRow> groupRouter = request -> 1;
    public long timeNs = START_TIME_NS;

    private final Map<List<Integer>, Long> sequences = new HashMap<>();
    private final Map<Integer, Long> journalIndexes = new HashMap<>();
    private long lastExecutionId;

    public static long toPrice(long wholeUnits) {
        return wholeUnits * Prices.SCALE;
    }

    public static SymbolDefinition createSymbol(String name) {
        return new SymbolDefinition(name, toPrice(20), toPrice(1), 1, 5000);
    }

    public static LimitTable createLimits(long maxGrossNotional, long maxPosition, long maxOrdersPerSecond) {
        return new LimitTable(
                List.of(new AccountLimits(
                        ACCOUNT,
                        maxGrossNotional,
                        maxPosition,
                        maxPosition,
                        maxOrdersPerSecond,
                        10_000,
                        toPrice(150_000))),
                List.of());
    }

    public void advanceTimeMs(long durationMs) {
        timeNs += TimeUnit.MILLISECONDS.toNanos(durationMs);
    }

    /** Routes ALPHA to group 1, BRAVO to group 2, and so on. */
    public void usePerVenueLayout() {
        groupRouter = request -> request.venue.charAt(0) - 'A' + 1;
    }

    /** Sends a buy of 100 at 20 from strategy 1 to ALPHA. */
    public TraceRow sendNew(long clientOrderId) {
        return sendNew(clientOrderId, "ALPHA", Side.BUY, 100);
    }

    public TraceRow sendNew(long clientOrderId, String venue, Side side, long quantity) {
        TraceRow row = new TraceRow();
        row.timeUs = (readClock() - START_TIME_NS) / 1000;
        row.strategyId = 1;
        row.clientOrderId = clientOrderId;
        row.venue = venue;
        row.account = ACCOUNT;
        row.symbol = SYMBOL;
        row.side = side;
        row.quantity = quantity;
        row.price = toPrice(20);
        row.timeInForce = TimeInForce.DAY;
        trace.add(row);
        return row;
    }

    public TraceRow sendRetry(TraceRow original) {
        TraceRow row = sendNew(original.clientOrderId, original.venue, original.side, original.quantity);
        row.strategyId = original.strategyId;
        row.action = original.action;
        row.origClientOrderId = original.origClientOrderId;
        row.account = original.account;
        row.symbol = original.symbol;
        row.price = original.price;
        return row;
    }

    public TraceRow sendCancel(long clientOrderId, TraceRow target) {
        TraceRow row = sendRetry(target);
        row.action = Action.CANCEL;
        row.clientOrderId = clientOrderId;
        row.origClientOrderId = target.clientOrderId;
        return row;
    }

    public TraceRow sendReplace(long clientOrderId, TraceRow target, long quantity, long price) {
        TraceRow row = sendCancel(clientOrderId, target);
        row.action = Action.REPLACE;
        row.quantity = quantity;
        row.price = price;
        return row;
    }

    public EventRow receiveRetryAnswer(TraceRow request, EventType type) {
        EventRow row = new EventRow();
        row.receiveTimeNs = readClock();
        row.strategyId = request.strategyId;
        row.groupId = groupRouter.applyAsInt(request);
        row.event.reset(type, request.clientOrderId);
        events.add(row);
        return row;
    }

    public EventRow receiveEvent(TraceRow request, EventType type) {
        EventRow row = receiveRetryAnswer(request, type);
        row.event.sequence = sequences.merge(List.of(row.strategyId, row.groupId), 1L, Long::sum);
        row.event.journalIndex = journalIndexes.merge(row.groupId, 1L, Long::sum);
        row.event.journalTimeNs = timeNs + TimeUnit.HOURS.toNanos(row.groupId);
        return row;
    }

    public TraceRow receiveDenial(TraceRow request, Reason reason) {
        receiveEvent(request, EventType.DENIED).event.reason = reason;
        return request;
    }

    public TraceRow receiveAck(TraceRow request) {
        receiveEvent(request, EventType.ACKED);
        return request;
    }

    public EventRow receiveReport(TraceRow request, VenueRow report) {
        EventRow row = receiveEvent(request, report.type.getEventType());
        row.event.executionId = report.executionId;
        row.event.quantity = report.quantity;
        row.event.price = report.price;
        return row;
    }

    public VenueRow recordSessionRow(VenueRowType type, long epoch) {
        VenueRow row = new VenueRow();
        row.timeNs = readClock();
        row.venue = "ALPHA";
        row.sessionId = 1;
        row.epoch = epoch;
        row.type = type;
        ledger.add(row);
        return row;
    }

    public VenueRow recordRow(TraceRow request, VenueRowType type) {
        VenueRow row = recordSessionRow(type, 1);
        row.venue = request.venue;
        row.sessionId = groupRouter.applyAsInt(request);
        row.strategyId = request.strategyId;
        row.clientOrderId = request.clientOrderId;
        row.origClientOrderId = request.origClientOrderId;
        row.account = request.account;
        row.symbol = request.symbol;
        row.side = request.side;
        row.quantity = request.quantity;
        row.price = request.price;
        return row;
    }

    public VenueRow recordArrival(TraceRow request) {
        return recordRow(request, VenueRowType.valueOf(request.action.name()));
    }

    public VenueRow recordFill(TraceRow order, long quantity, long price) {
        VenueRow row = recordRow(order, VenueRowType.FILLED);
        row.quantity = quantity;
        row.price = price;
        row.executionId = ++lastExecutionId;
        return row;
    }

    public VenueRow recordBust(TraceRow order, VenueRow fill) {
        VenueRow row = recordFill(order, fill.quantity, fill.price);
        row.type = VenueRowType.BUSTED;
        row.executionId = fill.executionId;
        return row;
    }

    /** Records a report and delivers it. */
    public EventRow completeReport(TraceRow request, VenueRowType type) {
        return receiveReport(request, recordRow(request, type));
    }

    /** Records a fill at the order's price and delivers it. */
    public VenueRow completeFill(TraceRow order, long quantity) {
        VenueRow fill = recordFill(order, quantity, order.price);
        receiveReport(order, fill);
        return fill;
    }

    /** Records the ack, the arrival and the venue's confirmation of a new order or replace. */
    public TraceRow completeRequest(TraceRow request) {
        recordArrival(receiveAck(request));
        completeReport(request, request.action == Action.NEW ? VenueRowType.ACCEPTED : VenueRowType.REPLACED);
        return request;
    }

    public History toHistory() {
        return new History(
                List.of(RowSource.of(trace)),
                List.of(RowSource.of(events)),
                List.of(RowSource.of(ledger)),
                symbols,
                limits,
                metadata.build());
    }

    public CheckResult checkHistory() {
        return new HistoryChecker().checkHistory(toHistory());
    }

    public Set<Check> getFailedChecks() {
        return checkHistory().violationCounts().keySet();
    }

    private long readClock() {
        timeNs += 1000;
        return timeNs;
    }
}
