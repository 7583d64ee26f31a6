package com.rakestone.engine.ledger;

import static com.rakestone.engine.ledger.ProvisionalOrderTable.QUANTITY;
import static com.rakestone.engine.ledger.ProvisionalOrderTable.TRADING_DAY;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.InboundType;
import java.util.Optional;

/** Finds what a statement's rows have left of the {@link ProvisionalFills}, and busts it if the operator confirms that it is no fill. */
public final class ProvisionalSettlement {
    private final VenueReport report = new VenueReport();
    private final EngineServices services;
    private final State state;
    private final ExecutionLedger ledger;
    private final ProvisionalOrderTable rows;
    private final ProvisionalFills provisionalFills;

    public ProvisionalSettlement(EngineServices services, ExecutionLedger ledger) {
        this.services = services;
        this.ledger = ledger;
        state = services.state();
        rows = ledger.tables.provisionalOrders;
        provisionalFills = new ProvisionalFills(ledger, report);
        report.isExecution = true;
        report.isImported = true;
    }

    /** Describes the first provisional quantity that {@link #settleVenue} would bust. */
    public Optional<String> describeUnstatedFill(int venueId, long cutoffNs) {
        for (int row : listVenueRows(venueId)) {
            prepareReport(row, venueId);
            if (isImportable() && isCovered(row, cutoffNs)) {
                return Optional.of(describeQuantity(rows.get(row, QUANTITY)));
            }
        }
        return Optional.empty();
    }

    /** Returns the number of the venue's orders that keep provisional quantity, because they still work or got it after {@code cutoffNs}. */
    public long settleVenue(int venueId, long cutoffNs) {
        long remainingCount = 0;
        for (int row : listVenueRows(venueId)) {
            prepareReport(row, venueId);
            if (!isImportable()) {
                continue;
            }
            if (isCovered(row, cutoffNs)) {
                releaseOrder(venueId, rows.get(row, QUANTITY), rows.get(row, ProvisionalOrderTable.PRICE));
            } else {
                remainingCount++;
            }
        }
        return remainingCount;
    }

    private int[] listVenueRows(int venueId) {
        return rows.streamRows()
                .filter(row -> rows.get(row, ProvisionalOrderTable.VENUE_ID) == venueId && rows.isSet(row, QUANTITY))
                .toArray();
    }

    private boolean isCovered(int row, long cutoffNs) {
        return rows.get(row, ProvisionalOrderTable.TIME_NS) <= cutoffNs && !isWorking();
    }

    private String describeQuantity(long quantity) {
        return "quantity " + state.symbols.getScale(report.symbolId).formatQuantity(quantity) + " of order "
                + report.clientOrderId + " of strategy " + report.strategyId;
    }

    private void prepareReport(int row, int venueId) {
        long orderKey = rows.get(row, ProvisionalOrderTable.ORDER_KEY);
        report.message = new InboundMessage().reset(InboundType.BUSTED, 0, false);
        report.message.text = "discarded fills that the statement lacks";
        report.sessionId = ledger.streamSessionIds(venueId).findFirst().orElse(0);
        report.tradingDay = rows.getInt(row, TRADING_DAY);
        report.strategyId = rows.getInt(row, ProvisionalOrderTable.OWNER);
        report.orderId = rows.getOrderId(row);
        report.clientOrderId = rows.get(row, ProvisionalOrderTable.CLIENT_ORDER_ID);
        report.accountId = OrderKeys.getAccountId(orderKey);
        report.symbolId = OrderKeys.getSymbolId(orderKey);
        report.sideCode = OrderKeys.getSide(orderKey).value();
    }

    /** An import refuses the rows of any other order, so their absence says nothing. */
    private boolean isImportable() {
        return report.sessionId != 0
                && state.group.isRetainedDay(report.tradingDay)
                && state.hasRoute(report.accountId)
                && !state.accounts.hasLeftGroup(report.accountId)
                && !state.symbols.hasFormerScale(report.symbolId, report.tradingDay);
    }

    private boolean isWorking() {
        return state.detachedOutcomes.findOrder(report.strategyId, report.tradingDay, report.orderId) != NO_ROW
                || (report.tradingDay == state.group.getTradingDay()
                        && state.orders.isSet(
                                state.orders.findRow(report.strategyId, report.orderId), OrderTable.IS_OPEN));
    }

    private void releaseOrder(int venueId, long quantity, long price) {
        provisionalFills.bookRelease(report.orderId, quantity, price);
        provisionalFills.putVenueQuantity(venueId, 0, price);
        services.events().discardVenueDetails();
        services.alarms()
                .raiseReconciliationNeeded(
                        report.sessionId,
                        describeQuantity(quantity)
                                + " is busted, because the statement lacks the fills that its CumQty showed");
    }
}
