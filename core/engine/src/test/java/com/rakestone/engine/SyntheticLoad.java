package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.AnswerRunWriter;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchRunWriter;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.AnswerRunEntryEncoder;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionReportEntryEncoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.OrderReportEntryEncoder;
import com.rakestone.protocol.sbe.OuchReportRunEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Batches of skewed order traffic over a constant number of working orders, with the venues' answers. It is its own
 * event history, which stores nothing. Only prefetching and applying are timed.
 */
final class SyntheticLoad extends DiscardingOutput {
    private static final int STRATEGY_COUNT = 60;
    private static final int SYMBOL_COUNT = 3000;
    static final int SESSION_COUNT = 4;
    private static final int FIRST_SYMBOL_ID = 2;
    private static final int ORDERS_PER_BATCH = 16;
    private static final int RECENT_ORDER_COUNT = 4096;
    private static final long BATCH_INTERVAL_NS = 160_000;
    static final long PRICE = 1_000_000;
    static final long QUANTITY = 100;
    static final long FILL_QUANTITY = 40;

    /** Receives each batch before it is applied. */
    @FunctionalInterface
    interface BatchListener {
        void onBatch(long journalTimeNs, DirectBuffer entries, int length);
    }

    final Engine engine;
    long applyTimeNs;
    long entryCount;

    private final SplittableRandom random = new SplittableRandom(1);
    private final UnsafeBuffer batch = new UnsafeBuffer(new byte[16_384]);
    private final long[] request = RequestRecord.allocateRecords(1);
    private final NewOrderEntryEncoder newOrder = new NewOrderEntryEncoder();
    private final CancelEntryEncoder cancel = new CancelEntryEncoder();
    private final ReplaceEntryEncoder replace = new ReplaceEntryEncoder();
    private final OrderReportEntryEncoder report = new OrderReportEntryEncoder();
    private final long[] lastIds = new long[STRATEGY_COUNT + 1];
    private final VenueQueue[] queues;

    /** Empty unless the sessions speak FIX. */
    private final List<SyntheticFixVenue> fixVenues = new ArrayList<>();

    private final List<SyntheticOuchVenue> ouchVenues = new ArrayList<>();

    private final AnswerRunWriter[] answerRuns = IntStream.rangeClosed(0, SESSION_COUNT)
            .mapToObj(AnswerRunWriter::new)
            .toArray(AnswerRunWriter[]::new);
    private final InboundMessageCodec messageCodec = new InboundMessageCodec();
    private final long[] workingOrderIds;
    private final long[] currentIds;
    private final long[] workingOrderTimesNs;
    private final byte[] workingStrategyIds;
    private final int activeStrategyCount;
    private final boolean hasRandomIds;
    private final BatchListener listener;
    private final ExecutionReportEntryEncoder execution = new ExecutionReportEntryEncoder();
    private final long[] lastReportSequences = new long[SESSION_COUNT + 1];
    private final long[] workingAttributes;
    private boolean hasFillsAndDenials;
    private int batchLength;
    private long journalTimeNs;

    SyntheticLoad(Capacities preallocation, int workingOrderCount) {
        this(preallocation, workingOrderCount, STRATEGY_COUNT);
    }

    SyntheticLoad(Capacities preallocation, int workingOrderCount, int activeStrategyCount) {
        this(
                preallocation,
                workingOrderCount,
                activeStrategyCount,
                false,
                SyntheticProtocol.SIMULATED,
                (timeNs, entries, length) -> {});
    }

    /** This load also has a fill in one of ten steps, and a denied order in one of twenty. */
    SyntheticLoad(int workingOrderCount, boolean hasRandomIds, SyntheticProtocol protocol, BatchListener listener) {
        this(Capacities.DEFAULTS, workingOrderCount, STRATEGY_COUNT, hasRandomIds, protocol, listener);
        hasFillsAndDenials = true;
    }

    private SyntheticLoad(
            Capacities preallocation,
            int workingOrderCount,
            int activeStrategyCount,
            boolean hasRandomIds,
            SyntheticProtocol protocol,
            BatchListener listener) {
        this.hasRandomIds = hasRandomIds;
        this.listener = listener;
        this.activeStrategyCount = activeStrategyCount;
        engine = new Engine(preallocation, this, this);
        for (EngineFixture.JournalEntry entry : createBootstrapJournal(protocol)) {
            listener.onBatch(entry.journalTimeNs(), entry.frame(), Frame.getFrameLength(entry.frame(), 0));
            entry.applyTo(engine);
        }
        queues = IntStream.rangeClosed(1, SESSION_COUNT)
                .mapToObj(engine::getVenueQueue)
                .toArray(VenueQueue[]::new);
        for (int sessionId = 1; protocol == SyntheticProtocol.OUCH && sessionId <= SESSION_COUNT; sessionId++) {
            ouchVenues.add(new SyntheticOuchVenue(engine, sessionId, 2 * workingOrderCount, this::appendOuchRun));
        }
        if (protocol == SyntheticProtocol.FIX) {
            IntStream.rangeClosed(1, SESSION_COUNT)
                    .forEach(sessionId -> fixVenues.add(new SyntheticFixVenue(
                            engine.getOutboundQueue(sessionId), message -> appendMessage(sessionId, message))));
        }
        workingOrderIds = new long[workingOrderCount];
        currentIds = new long[workingOrderCount];
        workingOrderTimesNs = new long[workingOrderCount];
        workingStrategyIds = new byte[workingOrderCount];
        workingAttributes = new long[workingOrderCount];
        for (int index = 0; index < workingOrderCount; index++) {
            appendNewOrder(index);
            applyBatch();
        }
    }

    /** Each step cancels a working order and enters a new one. One step in seven also replaces another. */
    void runBatches(int batchCount, int oldOrderPercent) {
        for (int step = 1; step <= batchCount * ORDERS_PER_BATCH; step++) {
            int index = drawAcceptedOrder(oldOrderPercent);
            int strategyId = workingStrategyIds[index];
            if (hasFillsAndDenials && random.nextInt(10) == 0) {
                appendFill(index);
            }
            if (hasFillsAndDenials && random.nextInt(20) == 0) {
                appendOrder(strategyId, workingAttributes[index], PRICE + 1);
            }
            if (random.nextInt(7) == 0) {
                appendReplace(drawAcceptedOrder(oldOrderPercent));
            }
            appendEntry(cancel)
                    .strategyId(strategyId)
                    .logonNumber(1)
                    .clientOrderId(generateId(strategyId))
                    .origClientOrderId(workingOrderIds[index]);
            appendNewOrder(index);
            if (step % ORDERS_PER_BATCH == 0) {
                applyBatch();
            }
        }
    }

    /** A FIX venue that filled an order before its answer would leave that order's later requests unanswered. */
    private int drawAcceptedOrder(int oldOrderPercent) {
        int index;
        do {
            index = random.nextInt(random.nextInt(100) < oldOrderPercent ? workingOrderIds.length : RECENT_ORDER_COUNT);
        } while (workingOrderTimesNs[index] == journalTimeNs);
        workingOrderTimesNs[index] = journalTimeNs;
        return index;
    }

    @Override
    public void onEvent(int strategyId, Event event) {
        if ((event.type == EventType.DENIED && event.requestedAmount != PRICE + 1) || !alarms.isEmpty()) {
            throw new AssertionError("unexpected denial or alarm: " + event + ", " + alarms);
        }
    }

    @Override
    public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
        if (!hasRandomIds) {
            throw new AssertionError("lookup of increasing clientOrderId " + clientOrderId);
        }
        return NOT_FOUND;
    }

    private long generateId(int strategyId) {
        lastIds[strategyId] = hasRandomIds ? random.nextLong(1, Long.MAX_VALUE) : lastIds[strategyId] + 1;
        return lastIds[strategyId];
    }

    private void appendReplace(int index) {
        int strategyId = workingStrategyIds[index];
        appendEntry(replace)
                .strategyId(strategyId)
                .logonNumber(1)
                .clientOrderId(generateId(strategyId))
                .origClientOrderId(workingOrderIds[index])
                .quantity(QUANTITY)
                .price(getPrice(index));
        currentIds[index] = lastIds[strategyId];
    }

    private void appendNewOrder(int index) {
        int strategyId = 1 + drawSkewed(activeStrategyCount);
        workingAttributes[index] = OrderTerms.createAttributes(
                FIRST_SYMBOL_ID + drawSkewed(SYMBOL_COUNT),
                1 + drawSkewed(SESSION_COUNT),
                random.nextBoolean() ? Side.BUY : Side.SELL,
                TimeInForce.DAY);
        appendOrder(strategyId, workingAttributes[index], getPrice(index));
        workingStrategyIds[index] = (byte) strategyId;
        workingOrderTimesNs[index] = journalTimeNs;
        workingOrderIds[index] = lastIds[strategyId];
        currentIds[index] = lastIds[strategyId];
    }

    /** Sells are one tick above buys, so that no order crosses another. */
    private long getPrice(int index) {
        return OrderTerms.isSell(workingAttributes[index]) ? PRICE + 100 : PRICE;
    }

    private void appendOrder(int strategyId, long attributes, long price) {
        appendEntry(newOrder)
                .strategyId(strategyId)
                .logonNumber(1)
                .clientOrderId(generateId(strategyId))
                .accountId(1 + strategyId)
                .symbolId(OrderTerms.getSymbolId(attributes))
                .venueId(OrderTerms.getVenueId(attributes))
                .quantity(QUANTITY)
                .price(price)
                .side(OrderTerms.getSide(attributes))
                .timeInForce(TimeInForce.DAY);
    }

    private void appendFill(int index) {
        int sessionId = OrderTerms.getVenueId(workingAttributes[index]);
        if (!ouchVenues.isEmpty()) {
            ouchVenues.get(sessionId - 1).fillOrder(workingStrategyIds[index], workingOrderIds[index], getPrice(index));
            return;
        } else if (!fixVenues.isEmpty()) {
            fixVenues
                    .get(sessionId - 1)
                    .fillOrder(
                            workingStrategyIds[index],
                            workingOrderIds[index],
                            currentIds[index],
                            workingAttributes[index],
                            FILL_QUANTITY,
                            getPrice(index));
            return;
        }
        appendEntry(execution)
                .sessionId(sessionId)
                .sequence(++lastReportSequences[sessionId])
                .type(EventType.FILLED)
                .tradingDay(EngineFixture.FIRST_DAY)
                .strategyId(workingStrategyIds[index])
                .orderId(workingOrderIds[index])
                .clientOrderId(currentIds[index])
                .executionId(entryCount)
                .account("A" + workingStrategyIds[index])
                .symbol("S" + (OrderTerms.getSymbolId(workingAttributes[index]) - FIRST_SYMBOL_ID))
                .side(OrderTerms.getSide(workingAttributes[index]))
                .quantity(FILL_QUANTITY)
                .price(getPrice(index));
    }

    private void applyBatch() {
        journalTimeNs += BATCH_INTERVAL_NS;
        listener.onBatch(journalTimeNs, batch, batchLength);
        long startNs = System.nanoTime();
        engine.getPrefetcher().addEntries(batch.byteArray(), 0, batchLength);
        engine.getPrefetcher().loadRows();
        engine.beginBatch(1, journalTimeNs, journalTimeNs);
        engine.applyEntries(engine.getAppliedIndex() + 1, batch.byteArray(), 0, batchLength);
        applyTimeNs += System.nanoTime() - startNs;
        batchLength = 0;
        for (int sessionId = 1; sessionId <= queues.length; sessionId++) {
            if (!ouchVenues.isEmpty()) {
                ouchVenues.get(sessionId - 1).answerRequests();
            } else if (fixVenues.isEmpty()) {
                appendAnswers(sessionId, queues[sessionId - 1]);
            } else {
                fixVenues.get(sessionId - 1).answerRequests();
                flushAnswers(sessionId);
            }
        }
    }

    private void appendMessage(int sessionId, InboundMessage message) {
        entryCount++;
        if (AnswerRunWriter.isEncodable(message)) {
            while (!answerRuns[sessionId].tryAppendMessage(message)) {
                flushAnswers(sessionId);
            }
            return;
        }
        flushAnswers(sessionId);
        int bodyLength = InboundMessageCodec.computeBodyLength(message);
        int offset = Frame.putHeader(batch, batchLength, InboundMessageCodec.getEntryType(message), bodyLength);
        messageCodec.encodeBody(sessionId, message, batch, offset);
        batchLength = offset + bodyLength;
    }

    private void appendOuchRun(OuchRunWriter run) {
        entryCount += run.getReportCount();
        int offset = Frame.putHeader(batch, batchLength, OuchReportRunEntryEncoder.TEMPLATE_ID, run.getLength());
        batch.putBytes(offset, run.getBytes(), 0, run.getLength());
        batchLength = offset + run.getLength();
    }

    private void flushAnswers(int sessionId) {
        AnswerRunWriter run = answerRuns[sessionId];
        if (!run.isEmpty()) {
            int offset = Frame.putHeader(batch, batchLength, AnswerRunEntryEncoder.TEMPLATE_ID, run.getLength());
            batch.putBytes(offset, run.getBytes(), 0, run.getLength());
            batchLength = offset + run.getLength();
            run.clear();
        }
    }

    private void appendAnswers(int sessionId, VenueQueue queue) {
        for (long number = queue.findNextRequestNumber(0);
                number != VenueQueue.NO_REQUEST;
                number = queue.findNextRequestNumber(number)) {
            queue.copyRequest(number, request, 0);
            EventType type = switch (RequestRecord.getKind(request, 0)) {
                case RequestRecord.NEW -> EventType.ACCEPTED;
                case RequestRecord.CANCEL -> EventType.CANCELED;
                default -> EventType.REPLACED;
            };
            long orderId = RequestRecord.getOrderId(request, 0);
            appendEntry(report)
                    .sessionId(sessionId)
                    .sequence(++lastReportSequences[sessionId])
                    .requestNumber(number)
                    .orderId(orderId)
                    .strategyId(queue.getStrategyId(number))
                    .tradingDay(EngineFixture.FIRST_DAY)
                    .type(type)
                    .reason(Reason.NONE);
        }
    }

    private <E extends MessageEncoderFlyweight> E appendEntry(E encoder) {
        encoder.wrap(batch, Frame.putHeader(batch, batchLength, encoder.sbeTemplateId(), encoder.sbeBlockLength()));
        batchLength = encoder.limit();
        entryCount++;
        return encoder;
    }

    /** The lowest tenth of the range gets 46% of the draws. */
    private int drawSkewed(int bound) {
        double uniform = random.nextDouble();
        return (int) (bound * uniform * uniform * uniform);
    }

    /** Gives every account of the load this limit. */
    void setLimit(LimitType setType, long value) {
        for (int strategyId = 1; strategyId <= STRATEGY_COUNT; strategyId++) {
            applyCommand(new Command.SetLimits(LimitValues.of(
                    "A" + strategyId, LimitValues.ALL_SYMBOLS, type -> type == setType ? value : LimitType.UNSET)));
        }
    }

    /** Gives every strategy of the load each of its limits. */
    void setStrategyLimits(long value) {
        Map<ScopeLimitType, Long> limits = ScopeLimitType.ALL.stream()
                .filter(type -> type.isValidFor(HaltScope.STRATEGY))
                .collect(Collectors.toMap(type -> type, type -> value));
        for (int strategyId = 1; strategyId <= STRATEGY_COUNT; strategyId++) {
            applyCommand(new Command.SetScopeLimits(HaltTarget.ofStrategy(strategyId), limits));
        }
    }

    void setReferencePrices(long price) {
        applyCommand(new Command.SetReferencePrices(IntStream.range(0, SYMBOL_COUNT)
                .boxed()
                .collect(Collectors.toMap(index -> "S" + index, index -> price))));
    }

    private void applyCommand(Command command) {
        for (byte[] frame : CommandEncoder.encodeFrames(engine.getSummary().appliedIndex(), "load", "", command)) {
            batch.putBytes(batchLength, frame);
            batchLength += frame.length;
            applyBatch();
        }
    }

    private static List<EngineFixture.JournalEntry> createBootstrapJournal(SyntheticProtocol protocol) {
        EngineFixture fixture = new EngineFixture();
        fixture.applyCommand(new Command.ApplySymbols(IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new SymbolDefinition("S" + index, PRICE, 100, 100, 1000))
                .toList()));
        Topology topology = EngineFixture.createTopology(Capacities.DEFAULTS);
        for (int strategyId = 1; strategyId <= STRATEGY_COUNT; strategyId++) {
            String account = "A" + strategyId;
            topology = EngineFixture.extendTopology(
                    topology,
                    IntStream.rangeClosed(1, SESSION_COUNT)
                            .mapToObj(sessionId -> new Topology.Route(account, sessionId))
                            .toList(),
                    List.of(new Topology.Strategy(strategyId, List.of(account))));
            fixture.applyCommand(new Command.ApplyTopology(topology));
            fixture.applyCommand(
                    new Command.SetLimits(LimitValues.ofAccount(EngineFixture.createUnboundedLimits(account))));
            if (fixture.getLogonNumber(strategyId) == 0) {
                fixture.applyEntry(fixture.prepareLogon(strategyId));
            }
        }
        for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
            switch (protocol) {
                case FIX -> new SequencedLink(fixture, sessionId).logOn();
                case OUCH -> new OuchLink(fixture, sessionId).open(1);
                case SIMULATED -> {}
            }
        }
        return fixture.journal;
    }
}
