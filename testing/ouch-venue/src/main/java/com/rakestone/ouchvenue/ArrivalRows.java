package com.rakestone.ouchvenue;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.VenueState;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** Translates requests into ledger rows. */
final class ArrivalRows {
    /** OUCH has no epochs. */
    static final long NO_EPOCH = 0;

    private static final OrderInstructions POST_ONLY =
            OrderInstructions.NONE.withFlag(OrderInstructions.Field.POST_ONLY, true);

    private static final int UNKNOWN_GROUP = -1;

    private final VenueState state;
    private final OrderTable orders;
    private final Listings listings;
    private final TradingSchedule schedule;
    private final Int2IntHashMap accountIdsByGroupId = new Int2IntHashMap(UNKNOWN_GROUP);

    ArrivalRows(Map<String, Integer> groupIdsByAccount, VenueState state, Listings listings, TradingSchedule schedule) {
        this.state = state;
        this.listings = listings;
        this.schedule = schedule;
        orders = state.getBook().getOrders();
        groupIdsByAccount.forEach((account, groupId) ->
                accountIdsByGroupId.put((int) groupId, state.getLedger().internAccount(account)));
    }

    /** An invalid side is a sell, because the book needs a side until the order's rejection. */
    LedgerRow beginEnterRow(OuchAccount account, Request request) {
        int accountId = accountIdsByGroupId.get((int) request.options.getValue(Appendage.GROUP_ID, 0));
        Side side =
                request.side == 'B' ? Side.BUY : RejectCodes.isOneOf(request.side, "TE") ? Side.SELL_SHORT : Side.SELL;
        return beginRow(account, request)
                .setField(LedgerField.ORDER_ID, request.clOrdId.clientOrderId)
                .setField(
                        LedgerField.ACCOUNT_ID, accountId == UNKNOWN_GROUP ? account.defaultLedgerAccountId : accountId)
                .setField(LedgerField.SYMBOL_ID, listings.internSymbol(request.symbol))
                .setField(LedgerField.SIDE, side.value())
                .setInstructions(
                        request.options.getValue(Appendage.POST_ONLY, 'N') == 'P' ? POST_ONLY : OrderInstructions.NONE);
    }

    /** Starts the row of a request that names an order. {@code target} is null if that order is not live. */
    LedgerRow beginTargetRow(OuchAccount account, Request request, @Nullable OuchOrder target) {
        LedgerRow row = beginRow(account, request);
        if (target != null) {
            orders.copyIdentity(target.bookIndex, row);
        }
        return row;
    }

    void recordDiscarded(OuchAccount account, Request request, @Nullable OuchOrder target, Reason reason) {
        beginTargetRow(account, request, target);
        state.recordRow(LedgerRowType.DISCARDED, reason);
    }

    private LedgerRow beginRow(OuchAccount account, Request request) {
        LedgerRow row = state.beginRow(account.sessionId, NO_EPOCH)
                .setField(LedgerField.REQUEST_NUMBER, request.userRefNum)
                .setField(
                        LedgerField.TRADING_DAY,
                        request.tradingDay == 0 ? schedule.getTradingDay() : request.tradingDay)
                .setField(LedgerField.QUANTITY, request.type == Request.MASS_CANCEL ? 0 : request.quantity);
        if (request.type == Request.ENTER || request.type == Request.REPLACE) {
            row.setField(LedgerField.STRATEGY_ID, request.clOrdId.strategyId)
                    .setField(LedgerField.CLIENT_ORDER_ID, request.clOrdId.clientOrderId)
                    .setField(LedgerField.PRICE, request.price);
        }
        return row;
    }
}
