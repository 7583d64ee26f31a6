package com.rakestone.warmup;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ReportRunEntryEncoder;

/** Answers with the entries of the simulated protocol's adapter. */
final class SimulatedReplayVenue implements ReplayVenue {
    private final WarmUpEngine target;
    private final VenueQueue queue;
    private final ReportRunWriter run;
    private final VenueReport report = new VenueReport();
    private final long[] request = RequestRecord.allocateRecords(1);

    SimulatedReplayVenue(WarmUpEngine target, int sessionId) {
        this.target = target;
        queue = target.engine.getVenueQueue(sessionId);
        run = new ReportRunWriter(sessionId, true);
        report.strategyId = WarmUpEngine.STRATEGY_ID;
        report.tradingDay = target.engine.getTradingDay();
    }

    @Override
    public void appendAnswers() {
        report.sequence = queue.getLastReportSequence();
        for (long number = queue.findNextRequestNumber(0);
                number != VenueQueue.NO_REQUEST;
                number = queue.findNextRequestNumber(number)) {
            queue.copyRequest(number, request, 0);
            report.requestNumber = number;
            report.orderId = RequestRecord.getOrderId(request, 0);
            switch (RequestRecord.getKind(request, 0)) {
                case RequestRecord.CANCEL -> appendReport(EventType.CANCELED);
                case RequestRecord.REPLACE -> appendReport(EventType.REPLACED);
                default -> acceptOrder();
            }
        }
        appendRun();
    }

    private void acceptOrder() {
        appendReport(EventType.ACCEPTED);
        report.quantity = ReplayVenue.isFilledCompletely(report.orderId)
                ? RequestRecord.getQuantity(request, 0)
                : ReplayVenue.getFilledQuantity(report.orderId);
        if (report.quantity > 0) {
            long attributes = RequestRecord.getAttributes(request, 0);
            report.clientOrderId = report.orderId;
            report.executionId = report.orderId;
            report.price = WarmUpMarket.REFERENCE_PRICE;
            report.sideCode = OrderTerms.getSide(attributes).value();
            report.accountId = RequestRecord.getAccountId(request, 0);
            report.symbolId = OrderTerms.getSymbolId(attributes);
            appendReport(EventType.FILLED);
        } else if (ReplayVenue.isImmediate(report.orderId)) {
            report.requestNumber = 0;
            appendReport(EventType.CANCELED);
        }
    }

    private void appendReport(EventType type) {
        report.sequence++;
        report.typeCode = type.value();
        report.isExecution = type == EventType.FILLED;
        while (!run.tryAppendReport(report)) {
            appendRun();
        }
    }

    private void appendRun() {
        if (!run.isEmpty()) {
            target.appendEntry(ReportRunEntryEncoder.TEMPLATE_ID, run.getBytes(), run.getLength());
            run.clear();
        }
    }
}
