package com.rakestone.venue.market;

import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.book.OrderBook;
import com.rakestone.venue.book.OrderCondition;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.book.TradableRange;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Processes requests that passed the fence, and trades between them. It never deduplicates: a repeated request number or
 * client order ID is a request like any other.
 *
 * <p>Each request method takes the row from {@link VenueState#beginRow}, filled with the request's fields.
 */
public final class Market {
    /** Selects every session in {@link #cancelOrders}. */
    public static final int ALL_SESSIONS = 0;

    /** After a pause, the background orders of at most this long are sent. */
    private static final long MAX_BACKGROUND_BACKLOG_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A request whose answer follows other reports, which overwrite the reused row. */
    private final LedgerRow savedRequest = new LedgerRow();

    private final Instruments instruments = new Instruments();
    private final VenueState state;
    private final OrderTable orders;
    private final VenueSwitches switches;
    private final BernoulliSampler sampler;
    private final DelayedReports delayedReports;
    private final Matcher matcher;
    private final ConditionalOrders conditionalOrders;
    private long lastTimeNs;
    private double dueBackgroundOrderCount;

    public Market(VenueState state, VenueSwitches switches, RandomGenerator random, long nowNs) {
        this.state = state;
        this.switches = switches;
        orders = state.getBook().getOrders();
        sampler = new BernoulliSampler(random);
        delayedReports = new DelayedReports(state);
        matcher = new Matcher(state, switches, sampler, delayedReports);
        conditionalOrders = new ConditionalOrders(state, instruments, matcher, random, nowNs);
        lastTimeNs = nowNs;
    }

    /** Returns the limit that the venue gives to an order without a price, or 0 if the symbol is not listed. */
    public long getMarketPrice(int symbolId, boolean isBuy) {
        Instrument instrument = instruments.findInstrument(symbolId);
        return instrument == null ? 0 : instrument.getBandEdge(isBuy);
    }

    public void setSymbols(List<SymbolDefinition> symbols) {
        instruments.replaceAll(symbols, state.getLedger());
        state.getBook().setTradableRange(instruments);
    }

    public TradableRange getTradableRange() {
        return instruments;
    }

    /** {@code sessionRejection} is why the session may not trade now, or NONE. */
    public void submitOrder(LedgerRow row, TimeInForce timeInForce, Reason sessionRejection) {
        row.setType(LedgerRowType.NEW, Reason.NONE);
        boolean isConditional = OrderCondition.isConditional(timeInForce, row.getInstructions());
        row.setField(LedgerField.TIME_IN_FORCE, isConditional ? timeInForce.value() : 0);
        state.recordRow(LedgerRowType.NEW, Reason.NONE);
        int order = state.getBook().getNewestOrder();
        Reason rejection = orders.size() > OrderBook.MAX_ORDER_COUNT
                ? Reason.VENUE_REJECTED
                : checkOrder(order, row, sessionRejection);
        row.setField(LedgerField.ORDER_INDEX, order);
        if (rejection != Reason.NONE) {
            state.recordRow(LedgerRowType.REJECTED, rejection);
            return;
        }
        if (sampler.drawEvent(switches.fillBeforeAcceptProbability())) {
            savedRequest.copyFrom(row);
            matchNewOrder(order, timeInForce);
            state.beginCopiedRow(savedRequest);
            acceptOrder(row);
        } else {
            acceptOrder(row);
            matchNewOrder(order, timeInForce);
        }
        conditionalOrders.expireOrder(order, timeInForce);
    }

    public void cancelOrder(LedgerRow row) {
        int order = findTarget(row);
        if (order == OrderTable.NO_ORDER) {
            state.recordRow(LedgerRowType.CANCEL, Reason.NONE);
            state.recordRow(LedgerRowType.CANCEL_REJECTED, Reason.TOO_LATE);
        } else {
            row.setField(LedgerField.QUANTITY, orders.getQuantity(order))
                    .setField(LedgerField.PRICE, orders.getPrice(order));
            state.recordRow(LedgerRowType.CANCEL, Reason.NONE);
            state.recordCancel(order, row.getRequestNumber(), Reason.CANCEL_REQUESTED);
        }
    }

    public void replaceOrder(LedgerRow row, Reason sessionRejection) {
        int order = findTarget(row);
        state.recordRow(LedgerRowType.REPLACE, Reason.NONE);
        answerReplace(row, order, sessionRejection);
    }

    /** Replaces {@code order} or rejects the replace, after the caller has recorded its arrival. */
    public void answerReplace(LedgerRow row, int order, Reason sessionRejection) {
        boolean isTooLate = order == OrderTable.NO_ORDER || row.getQuantity() <= orders.getFilledQuantity(order);
        Reason rejection = isTooLate ? Reason.TOO_LATE : checkOrder(order, row, sessionRejection);
        if (rejection != Reason.NONE) {
            state.recordRow(LedgerRowType.REPLACE_REJECTED, rejection);
            return;
        }
        row.setField(LedgerField.PREVIOUS_CLIENT_ORDER_ID, orders.getClientOrderId(order));
        state.recordRow(LedgerRowType.REPLACED, Reason.NONE);
        delayedReports.onOrderReplaced(row);
        matchOrder(order, TimeInForce.DAY);
    }

    /** Busts the quantity of {@code fill}, a FILLED row with its order's current client order ID. */
    public void bustFill(LedgerRow fill, boolean restoresQuantity) {
        state.beginCopiedRow(fill);
        state.recordRow(LedgerRowType.BUSTED, restoresQuantity ? Reason.VENUE_UNSOLICITED : Reason.NONE);
    }

    /** Changes the open quantity of the order of {@code orderRow} without a request, unless that order has ended. */
    public void restateOrder(LedgerRow orderRow, long openQuantity) {
        int order = orders.findOrder(orderRow);
        if (order != OrderTable.NO_ORDER) {
            state.beginOrderRow(order, 0)
                    .setField(LedgerField.QUANTITY, orders.getFilledQuantity(order) + openQuantity)
                    .setField(LedgerField.PREVIOUS_CLIENT_ORDER_ID, orders.getClientOrderId(order));
            state.recordRow(LedgerRowType.REPLACED, Reason.NONE);
        }
    }

    public void closeDay(LedgerRow row) {
        state.recordRow(LedgerRowType.END_OF_DAY, Reason.NONE);
        savedRequest.copyFrom(row);
        cancelOrders(row.getSessionId(), Reason.DAY_EXPIRED);
        state.beginCopiedRow(savedRequest);
        state.recordRow(LedgerRowType.DAY_CLOSED, Reason.NONE);
    }

    /** Cancels every open order of a session, or of {@link #ALL_SESSIONS}, and returns their number. */
    public int cancelOrders(int sessionId, Reason reason) {
        return cancelOrders(sessionId, symbolId -> true, reason);
    }

    public int cancelOrders(int sessionId, IntPredicate isSelectedSymbol, Reason reason) {
        int previousOrderCount = orders.size();
        for (int order = 0; order < orders.getIndexLimit(); order++) {
            if (orders.isOpen(order)
                    && (sessionId == ALL_SESSIONS || sessionId == orders.getSessionId(order))
                    && isSelectedSymbol.test(orders.getSymbolId(order))) {
                state.recordCancel(order, 0, reason);
            }
        }
        return previousOrderCount - orders.size();
    }

    /** Records a BLOCKED report for a session, or for {@link #ALL_SESSIONS}. */
    public void blockSessions(int sessionId) {
        for (int blockedId : sessionId == ALL_SESSIONS ? state.listSessionIds() : List.of(sessionId)) {
            state.beginRow(blockedId, 0);
            state.recordRow(LedgerRowType.BLOCKED, Reason.VENUE_DIRECT_CANCEL);
        }
    }

    /** Applies the cancel-on-disconnect switch to a session whose logon has ended. */
    public void onDisconnect(int sessionId) {
        if (switches.cancelOnDisconnect()) {
            cancelOrders(sessionId, Reason.VENUE_DISCONNECT);
        }
    }

    /** Sends the background orders, busts and unsolicited cancels that are due, whether or not a gateway is connected. */
    public void advanceTime(long nowNs) {
        List<Instrument> listed = instruments.getListed();
        double elapsedSeconds = Math.min(nowNs - lastTimeNs, MAX_BACKGROUND_BACKLOG_NS) / 1e9;
        lastTimeNs = nowNs;
        dueBackgroundOrderCount += elapsedSeconds * switches.backgroundOrdersPerSecond() * listed.size();
        for (; dueBackgroundOrderCount >= 1; dueBackgroundOrderCount--) {
            matcher.matchBackgroundOrder(listed.get(sampler.random().nextInt(listed.size())));
        }
        conditionalOrders.advanceTime(nowNs, switches.backgroundOrdersPerSecond() > 0);
        delayedReports.recordDueReports(nowNs);
    }

    private Reason checkOrder(int order, LedgerRow row, Reason sessionRejection) {
        if (sessionRejection != Reason.NONE) {
            return sessionRejection;
        }
        Instrument instrument = instruments.findInstrument(row.getSymbolId());
        if (instrument == null || sampler.drawEvent(switches.rejectProbability())) {
            return Reason.VENUE_REJECTED;
        }
        Reason rejection = instrument.checkOrder(row.getQuantity(), row.getPrice());
        return rejection == Reason.NONE
                        && orders.isPostOnly(order)
                        && isMarketable(instrument, orders.isBuy(order), row.getPrice())
                ? Reason.VENUE_POST_ONLY
                : rejection;
    }

    private boolean isMarketable(Instrument instrument, boolean isBuy, long price) {
        return instrument.crossesReference(isBuy, price)
                || state.getBook().findBestOrder(instrument.symbolId, !isBuy, price) != OrderTable.NO_ORDER;
    }

    private void acceptOrder(LedgerRow row) {
        state.recordRow(LedgerRowType.ACCEPTED, Reason.NONE);
        if (sampler.drawEvent(switches.unsolicitedCancelProbability())) {
            delayedReports.scheduleAfter(row);
        }
    }

    private void matchNewOrder(int order, TimeInForce timeInForce) {
        if (state.getBook().isConditional(order)) {
            conditionalOrders.reviewNewOrder(order);
        } else {
            matchOrder(order, timeInForce);
        }
    }

    private void matchOrder(int order, TimeInForce timeInForce) {
        if (state.getBook().isRanked(order)) {
            matcher.matchOrder(
                    order,
                    Objects.requireNonNull(instruments.findInstrument(orders.getSymbolId(order))),
                    timeInForce == TimeInForce.FOK);
        }
    }

    /** Returns the open order that a cancel or replace names, and adds its account, symbol and side to the row. */
    private int findTarget(LedgerRow row) {
        int order = orders.findOrder(row);
        if (order != OrderTable.NO_ORDER) {
            orders.copyIdentity(order, row);
        }
        return order;
    }
}
