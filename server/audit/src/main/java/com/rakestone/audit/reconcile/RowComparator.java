package com.rakestone.audit.reconcile;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;

/** Compares a ledger row with the journal's version of it. Each method returns the differences; empty if there is none. */
final class RowComparator {
    private final LedgerNames names;
    private final Differences differences = new Differences();
    private final long[] request = RequestRecord.allocateRecords(1);
    private final byte[] instructions = new byte[OrderInstructions.LENGTH];

    RowComparator(LedgerNames names) {
        this.names = names;
    }

    String compareRequest(VenueQueue queue, ReferenceSnapshot referenceData, LedgerRow row) {
        queue.copyRequest(row.getRequestNumber(), request, 0);
        int kind = RequestRecord.getKind(request, 0);
        differences.compareValue("type", getRowType(kind), row.getType());
        compareOrderKey(
                RequestRecord.getTradingDay(request, 0),
                RequestRecord.getStrategyId(request, 0),
                RequestRecord.getOrderId(request, 0),
                row);
        if (kind == RequestRecord.NEW) {
            long attributes = RequestRecord.getAttributes(request, 0);
            compareInstrument(
                    referenceData.accounts().getName(RequestRecord.getAccountId(request, 0)),
                    referenceData.symbols().getName(OrderTerms.getSymbolId(attributes)),
                    OrderTerms.getSide(attributes),
                    row);
            boolean hasInstructions = RequestRecord.copyInstructions(request, 0, instructions, 0) != 0;
            differences.compareValue(
                    "instructions",
                    hasInstructions ? OrderInstructions.copyOf(instructions, 0) : OrderInstructions.NONE,
                    row.getInstructions());
        } else {
            differences.compareNumber(
                    "client_order_id", RequestRecord.getClientOrderId(request, 0), row.getClientOrderId());
        }
        if (kind == RequestRecord.NEW || kind == RequestRecord.REPLACE) {
            differences.compareAmounts(
                    RequestRecord.getQuantity(request, 0),
                    RequestRecord.getPrice(request, 0),
                    referenceData.catalog().getScale(OrderTerms.getSymbolId(RequestRecord.getAttributes(request, 0))),
                    row);
        }
        return differences.takeDescription();
    }

    String compareOrderReport(VenueReport report, LedgerRow row) {
        differences.compareValue("type", report.getType(), row.getType().getEventType());
        differences.compareValue("reason", report.getReason(), row.getReason());
        differences.compareNumber("request_number", report.requestNumber, row.getRequestNumber());
        compareOrderKey(report.tradingDay, report.strategyId, report.orderId, row);
        return differences.takeDescription();
    }

    String compareExecution(VenueReport report, ReferenceSnapshot referenceData, LedgerRow row) {
        differences.compareValue("type", report.getType(), row.getType().getEventType());
        differences.compareNumber("execution_id", report.executionId, row.getExecutionId());
        differences.compareNumber("client_order_id", report.clientOrderId, row.getClientOrderId());
        compareOrderKey(report.tradingDay, report.strategyId, report.orderId, row);
        compareInstrument(
                report.getAccount(referenceData.accounts()),
                report.getSymbol(referenceData.symbols()),
                report.getSide(),
                row);
        differences.compareAmounts(
                report.quantity, report.price, referenceData.catalog().getScale(report.symbolId), row);
        return differences.takeDescription();
    }

    private static LedgerRowType getRowType(int kind) {
        return switch (kind) {
            case RequestRecord.NEW -> LedgerRowType.NEW;
            case RequestRecord.CANCEL -> LedgerRowType.CANCEL;
            case RequestRecord.REPLACE -> LedgerRowType.REPLACE;
            default -> LedgerRowType.END_OF_DAY;
        };
    }

    private void compareOrderKey(int tradingDay, int strategyId, long orderId, LedgerRow row) {
        differences.compareNumber("trading_day", tradingDay, row.getTradingDay());
        differences.compareNumber("strategy", strategyId, row.getStrategyId());
        differences.compareNumber("order_id", orderId, row.getOrderId());
    }

    /** Returns the fields that an operator needs to correct a position for {@code row}. */
    String describeRow(LedgerRow row, ReferenceSnapshot referenceData) {
        String amounts = VenueAmounts.ofLedgerRow(row)
                .describeAmounts(referenceData.getScale(names.symbols().getNameOrEmpty(row.getSymbolId())));
        if (row.getAccountId() == LedgerRow.NO_NAME) {
            return amounts;
        }
        return "account " + names.accounts().getNameOrEmpty(row.getAccountId()) + ", symbol "
                + names.symbols().getNameOrEmpty(row.getSymbolId()) + ", side " + row.getSide() + ", " + amounts;
    }

    private void compareInstrument(String account, String symbol, Side side, LedgerRow row) {
        differences.compareValue("account", account, names.accounts().getNameOrEmpty(row.getAccountId()));
        differences.compareValue("symbol", symbol, names.symbols().getNameOrEmpty(row.getSymbolId()));
        differences.compareValue("side", side, row.getSide());
    }
}
