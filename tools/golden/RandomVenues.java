package com.rakestone.engine;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OrderWithheldEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReportRunEntryEncoder;
import com.rakestone.protocol.sbe.SessionBreakEntryEncoder;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.protocol.sbe.VenueRequestNumberEntryEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Seeded venue reports and session changes. A few of them contradict the journal. */
final class RandomVenues {
    private static final int SESSION_COUNT = 5;

    private record LiveOrder(int sessionId, TestOrder original, TestOrder terms, long filledQuantity) {}

    private record Fill(LiveOrder order, long quantity, int tradingDay) {}

    private final EngineFixture fixture;
    private final SplittableRandom random;
    private final RandomStrategies strategies;
    private final List<FakeVenue> venues;
    private final Map<Long, LiveOrder> liveOrders = new LinkedHashMap<>();
    private final List<Fill> fills = new ArrayList<>();
    private final long[] lastAnsweredNumbers = new long[SESSION_COUNT + 1];

    RandomVenues(EngineFixture fixture, SplittableRandom random, RandomStrategies strategies) {
        this.fixture = fixture;
        this.random = random;
        this.strategies = strategies;
        venues = IntStream.rangeClosed(1, SESSION_COUNT)
                .mapToObj(sessionId -> new FakeVenue(fixture, sessionId))
                .toList();
    }

    void runStep() {
        int sessionId = random.nextInt(1, random.nextInt(5) == 0 ? 5 : 3);
        int choice = random.nextInt(100);
        if (choice < 8) {
            runRareStep(sessionId);
        } else if (choice < 25 && !liveOrders.isEmpty()) {
            fillOrCancelOrder(List.copyOf(liveOrders.values()).get(random.nextInt(liveOrders.size())));
        } else {
            answerRequests(sessionId, random.nextInt(1, 3));
        }
    }

    void answerAllRequests() {
        fixture.engine.getSummary().sessions().forEach(session -> answerRequests(session.sessionId(), 999));
    }

    void reconcileSession(int sessionId, int maxRequestsPerSecond) {
        fixture.applyEntry(getVenue(sessionId)
                .prepareReconciled(lastAnsweredNumbers[sessionId])
                .maxRequestsPerSecond(maxRequestsPerSecond));
    }

    /** Completes the resets that a command has made due. */
    void resetSessions() {
        fixture.engine.getSummary().sessions().stream()
                .map(session -> session.sessionId())
                .filter(sessionId -> getVenue(sessionId).queue.isResetDue())
                .forEach(sessionId -> {
                    lastAnsweredNumbers[sessionId] = getVenue(sessionId).queue.getLastRequestNumber();
                    getVenue(sessionId).resetSession(lastAnsweredNumbers[sessionId]);
                    liveOrders.values().removeIf(order -> order.sessionId() == sessionId);
                });
    }

    void raiseBreak(int sessionId) {
        FakeVenue venue = getVenue(sessionId);
        switch (random.nextInt(8)) {
            case 5 -> venue.restartVenue(Math.max(0, venue.lastSequence - random.nextInt(2)));
            case 6 -> fixture.applyEntry(venue.prepareFill(TestOrder.buy(1, 1, 20), 1, 20).symbol("ABSENT"));
            case 7 ->
                fixture.applyEntry(venue.prepareFill(TestOrder.buy(1, 1, 20), 1, 20)
                        .tradingDay(fixture.engine.getTradingDay() + 1));
            case 0 -> venue.reconcileSession(random.nextInt(2) * 99_999L);
            case 1 -> venue.sendReport(new FakeVenue.Request(99_999, 0, 1, 1), EventType.ACCEPTED, Reason.NONE);
            case 2, 3 -> {
                venue.lastSequence += random.nextBoolean() ? 2 : -2;
                venue.fillOrder(TestOrder.buy(99_999, 1, 20), 1, 20);
            }
            default ->
                fixture.applyEntry(new SessionBreakEntryEncoder()
                        .wrap(fixture.body, 0)
                        .number(1)
                        .sessionId(sessionId)
                        .cause(BreakCause.VENUE_STATE_LOST));
        }
    }

    private void runRareStep(int sessionId) {
        switch (random.nextInt(16)) {
            case 12, 13, 14 -> withholdRequest(sessionId);
            case 15 -> sendRareEntry(sessionId);
            case 0 -> raiseBreak(sessionId);
            case 1, 2 -> getVenue(sessionId).markDown();
            case 3, 4 -> reconcileSession(sessionId, 4);
            case 5, 6, 7 -> bustFill();
            default -> reconcileSession(sessionId, 0);
        }
    }

    private void withholdRequest(int sessionId) {
        FakeVenue venue = getVenue(sessionId);
        venue.listRequests().stream()
                .filter(request -> venue.queue.isWithheld(request.number(), fixture.wallClockNs))
                .findFirst()
                .ifPresent(request -> fixture.applyEntry(new OrderWithheldEntryEncoder()
                        .wrap(fixture.body, 0)
                        .requestNumber(request.number())
                        .sessionId(sessionId)));
    }

    private void sendRareEntry(int sessionId) {
        switch (random.nextInt(4)) {
            case 0 ->
                getVenue(sessionId).sendReport(new FakeVenue.Request(0, 0, 0, 0), EventType.SESSION_DOWN, Reason.NONE);
            case 1 -> fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
            case 2 -> getVenue(SESSION_COUNT).markDown();
            default ->
                fixture.applyEntry(new VenueRequestNumberEntryEncoder()
                        .wrap(fixture.body, 0)
                        .lastRequestNumber(lastAnsweredNumbers[sessionId])
                        .sessionId(sessionId));
        }
    }

    private void answerRequests(int sessionId, int maxCount) {
        for (int count = 0; count < maxCount && getVenue(sessionId).queue.getUnansweredCount() > 0; count++) {
            FakeVenue.Request request = getVenue(sessionId).listRequests().get(0);
            lastAnsweredNumbers[sessionId] = request.number();
            boolean isConfirmed = applyRequest(sessionId, request);
            if (isConfirmed && request.type() == VenueNewOrderDecoder.TEMPLATE_ID) {
                VenueReport report = createReport(sessionId, request.strategyId(), request.orderId(), EventType.ACCEPTED);
                report.requestNumber = request.number();
                sendRun(sessionId, report);
            } else {
                getVenue(sessionId).answerRequest(isConfirmed);
            }
        }
    }

    /** Returns whether the venue confirms the request. */
    private boolean applyRequest(int sessionId, FakeVenue.Request request) {
        TestOrder terms = strategies.termsById.get(getVenue(sessionId).queue.getClientOrderId(request.number()));
        LiveOrder order = liveOrders.get(request.orderId());
        boolean isConfirmed = random.nextInt(10) > 0;
        switch (request.type()) {
            case VenueNewOrderDecoder.TEMPLATE_ID -> order = new LiveOrder(sessionId, terms, terms, 0);
            case VenueReplaceOrderDecoder.TEMPLATE_ID ->
                isConfirmed &= order != null && terms != null && terms.quantity() > order.filledQuantity();
            case VenueCancelOrderDecoder.TEMPLATE_ID -> {
                return isConfirmed && liveOrders.remove(request.orderId()) != null;
            }
            default -> {
                List.copyOf(liveOrders.values()).stream()
                        .filter(live -> live.sessionId() == sessionId)
                        .forEach(live -> cancelOrder(live, Reason.DAY_EXPIRED));
                return true;
            }
        }
        if (isConfirmed) {
            liveOrders.put(
                    request.orderId(), new LiveOrder(sessionId, order.original(), terms, order.filledQuantity()));
        }
        return isConfirmed;
    }

    private void fillOrCancelOrder(LiveOrder order) {
        if (random.nextInt(8) == 0) {
            cancelOrder(order, random.nextBoolean() ? Reason.VENUE_UNSOLICITED : Reason.VENUE_DIRECT_CANCEL);
            return;
        }
        long quantity = Math.min(order.terms().quantity() - order.filledQuantity(), random.nextInt(1, 70));
        long total = order.filledQuantity() + quantity;
        liveOrders.remove(order.original().id());
        if (total < order.terms().quantity()) {
            liveOrders.put(
                    order.original().id(), new LiveOrder(order.sessionId(), order.original(), order.terms(), total));
        }
        fills.add(new Fill(order, quantity, fixture.engine.getTradingDay()));
        TestOrder original = order.original();
        VenueReport report = createReport(order.sessionId(), original.strategyId(), original.id(), EventType.FILLED);
        report.isExecution = true;
        report.executionId = report.sequence;
        report.clientOrderId = order.terms().id();
        report.accountId = fixture.output.referenceData.accounts().findId(original.account());
        report.symbolId = fixture.output.referenceData.symbols().findId(original.symbol());
        report.sideCode = original.side().value();
        report.quantity = quantity;
        report.price = order.terms().price();
        sendRun(order.sessionId(), report);
    }

    private VenueReport createReport(int sessionId, int strategyId, long orderId, EventType type) {
        VenueReport report = new VenueReport();
        report.sequence = getVenue(sessionId).lastSequence + 1;
        report.tradingDay = fixture.engine.getTradingDay();
        report.strategyId = strategyId;
        report.orderId = orderId;
        report.typeCode = type.value();
        return report;
    }

    private void sendRun(int sessionId, VenueReport report) {
        ReportRunWriter run = new ReportRunWriter(sessionId, true);
        if (!run.tryAppendReport(report)) {
            throw new IllegalStateException("an empty run refused the report with sequence " + report.sequence);
        }
        byte[] frame = new byte[Frame.HEADER_LENGTH + run.getLength()];
        int bodyOffset = Frame.putHeader(frame, 0, ReportRunEntryEncoder.TEMPLATE_ID, run.getLength());
        System.arraycopy(run.getBytes(), 0, frame, bodyOffset, run.getLength());
        fixture.applyFrame(frame);
    }

    private void cancelOrder(LiveOrder order, Reason reason) {
        liveOrders.remove(order.original().id());
        getVenue(order.sessionId()).cancelUnsolicited(order.original(), reason);
    }

    /** The fill may be one of an earlier trading day. */
    private void bustFill() {
        if (!fills.isEmpty()) {
            Fill fill = fills.remove(random.nextInt(Math.max(0, fills.size() - 40), fills.size()));
            LiveOrder order = fill.order();
            fixture.applyEntry(getVenue(order.sessionId())
                    .prepareFill(order.original(), fill.quantity(), order.terms().price())
                    .tradingDay(fill.tradingDay())
                    .type(EventType.BUSTED));
        }
    }

    /** Returns the venue, whose next report has the sequence that the engine expects. */
    private FakeVenue getVenue(int sessionId) {
        FakeVenue venue = venues.get(sessionId - 1);
        venue.lastSequence = venue.queue.getLastReportSequence();
        return venue;
    }
}
