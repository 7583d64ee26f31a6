package com.rakestone.warmup;

import static com.rakestone.warmup.WarmUpEngine.STRATEGY_ID;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Applies generated entries to a {@link WarmUpEngine}, so that the JIT compiler compiles what a restarted replica's replay
 * runs, and nothing else. A private cluster would fill the compiler's queue with other code. See journal/catch-up.md.
 */
final class ReplayWarmUp {
    private static final int LOGON_NUMBER = 1;
    private static final int MAX_WORKING_ORDERS = 1024;
    private static final int MAX_REQUESTS_PER_BATCH = 16;
    private static final int MAX_REQUESTS_PER_BACKLOG = 256;
    private static final int BATCHES_PER_BACKLOG = 32;
    private static final int BATCHES_PER_TIMER = 8;
    private static final int BATCHES_PER_SNAPSHOT = 1024;
    private static final int MAX_QUANTITY = 100;

    private final WarmUpEngine target;
    private final ReferenceSnapshot referenceData;
    private final SplittableRandom random = new SplittableRandom(1);
    private final NewOrderEntryEncoder newOrder = new NewOrderEntryEncoder();
    private final CancelEntryEncoder cancel = new CancelEntryEncoder();
    private final ReplaceEntryEncoder replace = new ReplaceEntryEncoder();
    private final TickEntryEncoder tick = new TickEntryEncoder();
    private final List<ReplayVenue> venues = new ArrayList<>();

    /** The ID of the order at each index, or 0. */
    private final long[] orderIds = new long[MAX_WORKING_ORDERS];

    private long lastClientOrderId;

    ReplayWarmUp(WarmUpEngine target, Set<VenueProtocolName> protocols) {
        this.target = target;
        referenceData = target.engine.copyReferenceData();
        for (String venue : WarmUpMarket.VENUES) {
            int sessionId = venues.size() + 1;
            venues.add(
                    switch (WarmUpMarket.selectProtocol(venue, protocols)) {
                        case SIMULATED -> new SimulatedReplayVenue(target, sessionId);
                        case FIX -> new FixReplayVenue(target, sessionId);
                        case OUCH -> new OuchReplayVenue(target, sessionId);
                    });
        }
    }

    /** Applies at least {@code requestCount} requests, each with its answer. */
    void applyRequests(int requestCount) {
        while (lastClientOrderId < requestCount) {
            int maxCount = random.nextInt(BATCHES_PER_BACKLOG) == 0 ? MAX_REQUESTS_PER_BACKLOG : MAX_REQUESTS_PER_BATCH;
            for (int remainingCount = random.nextInt(maxCount); remainingCount >= 0; remainingCount--) {
                appendRequest(random.nextInt(MAX_WORKING_ORDERS));
            }
            if (random.nextInt(BATCHES_PER_TIMER) == 0) {
                target.appendEntry(tick);
                venues.forEach(ReplayVenue::appendTimer);
            }
            target.applyBatch();
            venues.forEach(ReplayVenue::appendAnswers);
            target.applyBatch();
            target.continueSnapshot(random.nextInt(BATCHES_PER_SNAPSHOT) == 0);
        }
    }

    private void appendRequest(int index) {
        long clientOrderId = ++lastClientOrderId;
        if (orderIds[index] == 0) {
            orderIds[index] = ReplayVenue.isImmediate(clientOrderId) ? 0 : clientOrderId;
            appendNewOrder(clientOrderId);
        } else if (random.nextInt(7) == 0) {
            target.appendEntry(replace)
                    .clientOrderId(clientOrderId)
                    .strategyId(STRATEGY_ID)
                    .logonNumber(LOGON_NUMBER)
                    .origClientOrderId(orderIds[index])
                    .quantity(random.nextInt(2, MAX_QUANTITY))
                    .price(WarmUpMarket.REFERENCE_PRICE);
        } else {
            target.appendEntry(cancel)
                    .clientOrderId(clientOrderId)
                    .strategyId(STRATEGY_ID)
                    .logonNumber(LOGON_NUMBER)
                    .origClientOrderId(orderIds[index]);
            orderIds[index] = 0;
        }
    }

    private void appendNewOrder(long clientOrderId) {
        int accountIndex = random.nextInt(32) == 0 ? random.nextInt(WarmUpMarket.ACCOUNTS.size()) : 0;
        String symbol = WarmUpMarket.SYMBOLS
                .get(random.nextInt(WarmUpMarket.SYMBOLS.size()))
                .symbol();
        target.appendEntry(newOrder)
                .clientOrderId(clientOrderId)
                .strategyId(STRATEGY_ID)
                .logonNumber(LOGON_NUMBER)
                .accountId(referenceData.accounts().findId(WarmUpMarket.ACCOUNTS.get(accountIndex)))
                .quantity(random.nextInt(2, MAX_QUANTITY))
                .price(WarmUpMarket.REFERENCE_PRICE)
                .symbolId(referenceData.symbols().findId(symbol))
                .venueId(1 + random.nextInt(venues.size()))
                .side(random.nextBoolean() ? Side.BUY : Side.SELL)
                .timeInForce(ReplayVenue.isImmediate(clientOrderId) ? TimeInForce.IOC : TimeInForce.DAY);
    }
}
