package com.rakestone.audit.reconcile;

import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueEndOfDayDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Compares a ledger row with the journal's version of it. Each method returns the differences; empty if there is none. */
final class RowComparator {
    private final LedgerNames names;
    private final List<String> differences = new ArrayList<>();
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[VenueQueue.MAX_FRAME_LENGTH]);
    private final VenueNewOrderDecoder newOrder = Replay.decodeEntry(new VenueNewOrderDecoder(), frame, 0);
    private final VenueCancelOrderDecoder cancel = Replay.decodeEntry(new VenueCancelOrderDecoder(), frame, 0);
    private final VenueReplaceOrderDecoder replace = Replay.decodeEntry(new VenueReplaceOrderDecoder(), frame, 0);
    private final VenueEndOfDayDecoder endOfDay = Replay.decodeEntry(new VenueEndOfDayDecoder(), frame, 0);

    RowComparator(LedgerNames names) {
        this.names = names;
    }

    String compareRequest(VenueQueue queue, LedgerRow row) {
        queue.encodeRequest(row.getRequestNumber(), frame.byteArray());
        switch (Frame.getType(frame, 0)) {
            case VenueNewOrderDecoder.TEMPLATE_ID -> {
                compareValue("type", LedgerRowType.NEW, row.getType());
                compareOrderKey(newOrder.tradingDay(), newOrder.strategyId(), newOrder.clientOrderId(), row);
                compareInstrument(newOrder.account(), newOrder.symbol(), newOrder.side(), row);
                compareAmounts(newOrder.quantity(), newOrder.price(), row);
            }
            case VenueCancelOrderDecoder.TEMPLATE_ID -> {
                compareValue("type", LedgerRowType.CANCEL, row.getType());
                compareOrderKey(cancel.tradingDay(), cancel.strategyId(), cancel.orderId(), row);
                compareNumber("client_order_id", cancel.clientOrderId(), row.getClientOrderId());
            }
            case VenueReplaceOrderDecoder.TEMPLATE_ID -> {
                compareValue("type", LedgerRowType.REPLACE, row.getType());
                compareOrderKey(replace.tradingDay(), replace.strategyId(), replace.orderId(), row);
                compareNumber("client_order_id", replace.clientOrderId(), row.getClientOrderId());
                compareAmounts(replace.quantity(), replace.price(), row);
            }
            default -> {
                compareValue("type", LedgerRowType.END_OF_DAY, row.getType());
                compareNumber("trading_day", endOfDay.tradingDay(), row.getTradingDay());
            }
        }
        return takeDifferences();
    }

    String compareOrderReport(VenueReport report, LedgerRow row) {
        compareValue("type", report.getType(), row.getType().getEventType());
        compareValue("reason", report.getReason(), row.getReason());
        compareNumber("request_number", report.requestNumber, row.getRequestNumber());
        compareOrderKey(report.tradingDay, report.strategyId, report.orderId, row);
        return takeDifferences();
    }

    String compareExecution(VenueReport report, ReferenceSnapshot referenceData, LedgerRow row) {
        compareValue("type", report.getType(), row.getType().getEventType());
        compareNumber("execution_id", report.executionId, row.getExecutionId());
        compareNumber("client_order_id", report.clientOrderId, row.getClientOrderId());
        compareOrderKey(report.tradingDay, report.strategyId, report.orderId, row);
        compareInstrument(
                report.getAccount(referenceData.accounts()),
                report.getSymbol(referenceData.symbols()),
                report.getSide(),
                row);
        compareAmounts(report.quantity, report.price, row);
        return takeDifferences();
    }

    private void compareOrderKey(int tradingDay, int strategyId, long orderId, LedgerRow row) {
        compareNumber("trading_day", tradingDay, row.getTradingDay());
        compareNumber("strategy", strategyId, row.getStrategyId());
        compareNumber("order_id", orderId, row.getOrderId());
    }

    private void compareInstrument(String account, String symbol, Side side, LedgerRow row) {
        compareValue("account", account, names.accounts().getNameOrEmpty(row.getAccountId()));
        compareValue("symbol", symbol, names.symbols().getNameOrEmpty(row.getSymbolId()));
        compareValue("side", side, row.getSide());
    }

    private void compareAmounts(long quantity, long price, LedgerRow row) {
        compareNumber("quantity", quantity, row.getQuantity());
        if (price != row.getPrice()) {
            addDifference("price", Prices.format(price), Prices.format(row.getPrice()));
        }
    }

    private void compareNumber(String fieldName, long journalValue, long ledgerValue) {
        if (journalValue != ledgerValue) {
            addDifference(fieldName, journalValue, ledgerValue);
        }
    }

    private void compareValue(String fieldName, Object journalValue, Object ledgerValue) {
        if (!journalValue.equals(ledgerValue)) {
            addDifference(fieldName, journalValue, ledgerValue);
        }
    }

    private void addDifference(String fieldName, Object journalValue, Object ledgerValue) {
        differences.add(fieldName + " is " + journalValue + " in the journal and " + ledgerValue + " at the venue");
    }

    private String takeDifferences() {
        if (differences.isEmpty()) {
            return "";
        }
        String text = String.join("; ", differences);
        differences.clear();
        return text;
    }
}
