package com.rakestone.warmup;

import static com.rakestone.warmup.WarmUpEngine.STRATEGY_ID;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.ReportRunEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.SplittableRandom;

/**
 * Applies generated entries to a {@link WarmUpEngine}, so that the JIT compiler compiles what a restarted replica's replay
 * runs, and nothing else. A private cluster would fill the compiler's queue with other code. See journal/catch-up.md.
 */
final class ReplayWarmUp {
    private static final int LOGON_NUMBER = 1;
    private static final int MAX_WORKING_ORDERS = 1024;
    private static final int MAX_REQUESTS_PER_BATCH = 16;
    private static final int MAX_QUANTITY = 100;

    private final WarmUpEngine target;
    private final ReferenceSnapshot referenceData;
    private final SplittableRandom random = new SplittableRandom(1);
    private final NewOrderEntryEncoder newOrder = new NewOrderEntryEncoder();
    private final CancelEntryEncoder cancel = new CancelEntryEncoder();
    private final ReplaceEntryEncoder replace = new ReplaceEntryEncoder();
    private final VenueQueue[] queues = new VenueQueue[WarmUpMarket.VENUES.size()];
    private final ReportRunWriter[] runs = new ReportRunWriter[queues.length];
    private final VenueReport report = new VenueReport();
    private final long[] request = RequestRecord.allocateRecords(1);

    /** The ID of the order at each index, or 0. */
    private final long[] orderIds = new long[MAX_WORKING_ORDERS];

    private long lastClientOrderId;

    ReplayWarmUp(WarmUpEngine target) {
        this.target = target;
        referenceData = target.engine.copyReferenceData();
        for (int index = 0; index < queues.length; index++) {
            queues[index] = target.engine.getVenueQueue(index + 1);
            runs[index] = new ReportRunWriter(index + 1, true);
        }
        report.strategyId = STRATEGY_ID;
        report.tradingDay = target.engine.getTradingDay();
    }

    /** Applies at least {@code requestCount} requests, each with its answer. */
    void applyRequests(int requestCount) {
        while (lastClientOrderId < requestCount) {
            for (int remainingCount = random.nextInt(MAX_REQUESTS_PER_BATCH); remainingCount >= 0; remainingCount--) {
                appendRequest(random.nextInt(MAX_WORKING_ORDERS));
            }
            target.applyBatch();
            for (int index = 0; index < queues.length; index++) {
                appendAnswers(queues[index], runs[index]);
            }
            target.applyBatch();
        }
    }

    private void appendRequest(int index) {
        long clientOrderId = ++lastClientOrderId;
        if (orderIds[index] == 0) {
            orderIds[index] = clientOrderId;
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
                .venueId(1 + random.nextInt(queues.length))
                .side(random.nextBoolean() ? Side.BUY : Side.SELL)
                .timeInForce(TimeInForce.DAY);
    }

    private void appendAnswers(VenueQueue queue, ReportRunWriter run) {
        report.sequence = queue.getLastReportSequence();
        for (long number = queue.findNextRequestNumber(0);
                number != VenueQueue.NO_REQUEST;
                number = queue.findNextRequestNumber(number)) {
            queue.copyRequest(number, request, 0);
            report.requestNumber = number;
            report.orderId = RequestRecord.getOrderId(request, 0);
            switch (RequestRecord.getKind(request, 0)) {
                case RequestRecord.CANCEL -> appendReport(run, EventType.CANCELED);
                case RequestRecord.REPLACE -> appendReport(run, EventType.REPLACED);
                default -> acceptOrder(run);
            }
        }
        appendRun(run);
    }

    /** One order in ten gets a partial fill. */
    private void acceptOrder(ReportRunWriter run) {
        appendReport(run, EventType.ACCEPTED);
        if (random.nextInt(10) == 0) {
            long attributes = RequestRecord.getAttributes(request, 0);
            report.clientOrderId = report.orderId;
            report.executionId = report.orderId;
            report.quantity = 1;
            report.price = WarmUpMarket.REFERENCE_PRICE;
            report.sideCode = OrderTerms.getSide(attributes).value();
            report.accountId = RequestRecord.getAccountId(request, 0);
            report.symbolId = OrderTerms.getSymbolId(attributes);
            appendReport(run, EventType.FILLED);
        }
    }

    private void appendReport(ReportRunWriter run, EventType type) {
        report.sequence++;
        report.typeCode = type.value();
        report.isExecution = type == EventType.FILLED;
        while (!run.tryAppendReport(report)) {
            appendRun(run);
        }
    }

    private void appendRun(ReportRunWriter run) {
        if (!run.isEmpty()) {
            target.appendEntry(ReportRunEntryEncoder.TEMPLATE_ID, run.getBytes(), run.getLength());
            run.clear();
        }
    }
}
