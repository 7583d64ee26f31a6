package com.rakestone.engine;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.DeadlineOrderEntryEncoder;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExpiredOrderEntryEncoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryEncoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.NoteEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.RetryCountsEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Seeded requests and logons of strategies 1 and 2, valid or not. */
final class RandomStrategies {
    /** Unknown until a command adds it. */
    static final String LATE_SYMBOL = "LATE";

    final Map<Long, TestOrder> termsById = new HashMap<>();
    int keyGeneration;

    private final EngineFixture fixture;
    private final SplittableRandom random;
    private final List<TestOrder> orderVersions = new ArrayList<>();
    private long requestCount;

    RandomStrategies(EngineFixture fixture, SplittableRandom random) {
        this.fixture = fixture;
        this.random = random;
    }

    void runStep() {
        int choice = orderVersions.isEmpty() ? 0 : random.nextInt(100);
        if (choice < 48) {
            submitOrder(drawOrder(drawId()));
        } else if (choice < 68) {
            replaceOrder(pickRecentOrder());
        } else if (choice < 77) {
            TestOrder order = pickRecentOrder();
            fixture.applyEntry(fixture.prepareCancel(order.strategyId(), drawId(), order.id()));
        } else if (choice < 82) {
            sendUnusualRequest();
        } else {
            runRareStep(random.nextInt(1, 3));
        }
    }

    void replaceRecentOrders() {
        for (int count = 0; count < 2 && !orderVersions.isEmpty(); count++) {
            replaceOrder(pickRecentOrder());
        }
    }

    void startDay() {
        orderVersions.clear();
        requestCount = 0;
        logOnStrategies();
    }

    void logOnStrategies() {
        for (int strategyId = 1; strategyId <= 2; strategyId++) {
            LogonEntryEncoder logon = fixture.prepareLogon(strategyId).keyGeneration(keyGeneration);
            logon.gracePeriodMs(random.nextInt(3) * 100);
            logon.flags().cancelOnDisconnect(random.nextBoolean()).stateImage(random.nextInt(3) == 0);
            fixture.applyEntry(logon);
        }
    }

    private void runRareStep(int strategyId) {
        TestOrder order = pickRecentOrder();
        switch (random.nextInt(13)) {
            case 0, 1 -> {
                for (int count = 0; count < 11; count++) {
                    replaceOrder(order);
                }
            }
            case 2 -> fixture.applyEntry(fixture.prepareOrder(drawOrder(drawId())).quantity(0));
            case 3, 4 -> {
                LogonEntryEncoder logon = fixture.prepareLogon(strategyId).keyGeneration(keyGeneration);
                logon.flags().manual(true);
                fixture.applyEntry(logon);
            }
            case 5 -> fixture.applyEntry(fixture.prepareOrder(drawOrder(-random.nextInt(2))));
            case 6 -> fixture.applyEntry(fixture.prepareCancelAll(strategyId, drawId()));
            case 7, 8 -> {
                fixture.applyEntry(new DisconnectEntryEncoder()
                        .wrap(fixture.body, 0)
                        .strategyId(strategyId)
                        .logonNumber(fixture.getLogonNumber(strategyId)));
                reconnectStrategies();
            }
            case 9 -> {
                fixture.startEpoch();
                reconnectStrategies();
            }
            case 10 -> sendNote(strategyId);
            default -> logOnOtherInstance();
        }
    }

    private void sendNote(int strategyId) {
        new NoteEntryEncoder()
                .wrap(fixture.body, 0)
                .strategyId(strategyId)
                .logonNumber(fixture.getLogonNumber(strategyId))
                .clientOrderId(drawId())
                .quantity(random.nextLong())
                .price(random.nextLong());
        VenueDetails details = new VenueDetails().setValues("order", "execution", 1, "text");
        int bodyLength = NoteEntryEncoder.BLOCK_LENGTH + details.getEncodedLength();
        byte[] frame = new byte[Frame.HEADER_LENGTH + bodyLength];
        int offset = Frame.putHeader(frame, 0, NoteEntryEncoder.TEMPLATE_ID, bodyLength);
        fixture.body.getBytes(0, frame, offset, NoteEntryEncoder.BLOCK_LENGTH);
        details.copyTo(frame, offset + NoteEntryEncoder.BLOCK_LENGTH);
        fixture.applyFrame(frame);
    }

    private void reconnectStrategies() {
        runStep();
        fixture.advanceTime(random.nextInt(3) * EngineFixture.SECOND_NS / 10);
        logOnStrategies();
    }

    private void logOnOtherInstance() {
        LogonEntryEncoder logon = fixture.prepareLogon(random.nextInt(1, 4))
                .instanceId(random.nextInt(5))
                .instanceNumber(random.nextInt(4) / 3)
                .connectionToken(random.nextInt(10, 20))
                .keyGeneration(keyGeneration - random.nextInt(5) / 4)
                .lastSequence(random.nextInt(5) / 4 * 99_999L)
                .tradingDay(random.nextInt(5) / 4 * EngineFixture.FIRST_DAY);
        logon.flags().observer(random.nextInt(3) == 0).stateImage(random.nextBoolean());
        fixture.applyEntry(logon);
    }

    private void submitOrder(TestOrder order) {
        TimeInForce timeInForce = random.nextInt(10) == 0 ? TimeInForce.IOC : TimeInForce.DAY;
        boolean hasDeadline = random.nextInt(6) == 0;
        long deadlineNs = fixture.wallClockNs + random.nextInt(-1, 4) * EngineFixture.SECOND_NS / 10;
        NewOrderEntryEncoder entry = fixture.prepareOrder(order).timeInForce(timeInForce);
        fixture.applyEntry(
                hasDeadline ? new DeadlineOrderEntryEncoder().wrap(entry.buffer(), 0).sendDeadlineNs(deadlineNs) : entry);
        addVersion(order);
    }

    /** Half of the replaces only lower the quantity. */
    private void replaceOrder(TestOrder target) {
        boolean isReducing = random.nextBoolean();
        TestOrder version = new TestOrder(
                target.strategyId(),
                drawId(),
                target.side(),
                isReducing ? target.quantity() - 1 : random.nextInt(1, 100),
                isReducing ? target.price() : random.nextInt(11, 29),
                target.account(),
                target.symbol(),
                target.venueId());
        fixture.applyEntry(fixture.prepareReplace(version, target.id()));
        addVersion(version);
    }

    private void addVersion(TestOrder version) {
        termsById.put(version.id(), version);
        Event outcome = new Event();
        fixture.history.findOutcome(version.strategyId(), version.id(), outcome);
        if (outcome.type != EventType.DENIED || random.nextInt(10) == 0) {
            orderVersions.add(version);
        }
    }

    /** Journals what a primary makes of an expired request, an unknown name or retries. */
    private void sendUnusualRequest() {
        TestOrder target = pickRecentOrder();
        switch (random.nextInt(4)) {
            case 0 ->
                fixture.applyEntry(new ExpiredOrderEntryEncoder()
                        .wrap(fixture.prepareOrder(drawOrder(drawId())).buffer(), 0)
                        .sendDeadlineNs(0)
                        .ageMs(9000)
                        .maxAgeMs(5000));
            case 1 -> {
                ReplaceEntryEncoder replace = fixture.prepareReplace(target, target.id())
                        .clientOrderId(drawId())
                        .quantity(target.quantity() + random.nextInt(-1, 2));
                fixture.applyEntry(new ExpiredReplaceEntryEncoder()
                        .wrap(replace.buffer(), 0)
                        .ageMs(9000)
                        .maxAgeMs(5000));
            }
            case 2 ->
                fixture.applyEntry(new UnknownNameOrderEntryEncoder()
                        .wrap(fixture.prepareOrder(drawOrder(drawId())).buffer(), 0)
                        .symbolId(-1)
                        .sendDeadlineNs(0)
                        .accountName("MAIN")
                        .symbolName("ABSENT"));
            default ->
                fixture.applyEntry(new RetryCountsEntryEncoder()
                        .wrap(fixture.body, 0)
                        .strategyId(target.strategyId())
                        .tradingDay(fixture.engine.getTradingDay())
                        .retryCount(random.nextInt(9))
                        .conflictCount(1)
                        .lastConflictId(target.id()));
        }
    }

    private TestOrder drawOrder(long id) {
        String account = random.nextInt(8) > 0 ? "MAIN" : random.nextInt(5) > 0 ? "OTHER" : "ABSENT";
        String symbol = random.nextInt(25) == 0 ? LATE_SYMBOL : random.nextBoolean() ? "XYZ" : "ABC";
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int venueId = random.nextInt(1, random.nextInt(6) == 0 ? 6 : 3);
        return new TestOrder(
                random.nextInt(1, 3), id, side, random.nextInt(100), random.nextInt(11, 29), account, symbol, venueId);
    }

    /** Returns an unused ID. Each run of eight is out of order. */
    private long drawId() {
        return (requestCount++ ^ 5) + 1;
    }

    private TestOrder pickRecentOrder() {
        return orderVersions.get(random.nextInt(Math.max(0, orderVersions.size() - 6), orderVersions.size()));
    }
}
