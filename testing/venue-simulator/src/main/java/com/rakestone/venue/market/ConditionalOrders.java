package com.rakestone.venue.market;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.book.OrderBook;
import com.rakestone.venue.book.OrderCondition;
import com.rakestone.venue.book.OrderTable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Triggers stop orders, fills pegged ones, and holds the auctions. The last price is the reference price at an order's
 * arrival, and later that of a random background order. The bid and the offer are one tick from the reference price.
 */
final class ConditionalOrders {
    private static final long REVIEW_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An auction serves as both the opening and the closing one. */
    private static final int REVIEWS_PER_AUCTION = 10;

    private final VenueState state;
    private final OrderBook book;
    private final OrderTable orders;
    private final Instruments instruments;
    private final Matcher matcher;
    private final RandomGenerator random;
    private long lastReviewTimeNs;
    private long reviewCount;

    ConditionalOrders(VenueState state, Instruments instruments, Matcher matcher, RandomGenerator random, long nowNs) {
        this.state = state;
        this.instruments = instruments;
        this.matcher = matcher;
        this.random = random;
        book = state.getBook();
        orders = book.getOrders();
        lastReviewTimeNs = nowNs;
    }

    /** Follows the arrival of an order that has a condition. */
    void reviewNewOrder(int order) {
        Instrument instrument = Objects.requireNonNull(instruments.findInstrument(orders.getSymbolId(order)));
        reviewOrder(order, instrument, instrument.referencePrice, false);
    }

    void advanceTime(long nowNs, boolean hasBackgroundOrders) {
        if (nowNs - lastReviewTimeNs < REVIEW_INTERVAL_NS) {
            return;
        }
        lastReviewTimeNs = nowNs;
        boolean isAuction = ++reviewCount % REVIEWS_PER_AUCTION == 0;
        int tickCount = hasBackgroundOrders ? Instrument.BACKGROUND_TICK_COUNT : 0;
        for (int order : List.copyOf(book.getConditions().keySet())) {
            Instrument instrument = instruments.findInstrument(orders.getSymbolId(order));
            if (instrument != null) {
                TimeInForce timeInForce = getCondition(order).timeInForce();
                long offset = random.nextInt(-tickCount, tickCount + 1) * instrument.tickSize;
                reviewOrder(order, instrument, instrument.clampToBand(instrument.referencePrice + offset), isAuction);
                expireOrder(order, timeInForce);
            }
        }
    }

    /** Ends what remains of an immediate order, unless it still waits for its trigger. */
    void expireOrder(int order, TimeInForce timeInForce) {
        if (OrderTerms.isImmediate(timeInForce) && orders.isOpen(order) && !awaitsTrigger(order)) {
            state.recordCancel(order, 0, Reason.IOC_EXPIRED);
        }
    }

    private boolean awaitsTrigger(int order) {
        return book.isConditional(order)
                && getCondition(order).instructions().getOrderType().hasStopPrice();
    }

    private OrderCondition getCondition(int order) {
        return Objects.requireNonNull(book.getConditions().get(order));
    }

    private void reviewOrder(int order, Instrument instrument, long lastPrice, boolean isAuction) {
        OrderCondition condition = getCondition(order);
        OrderInstructions instructions = condition.instructions();
        // With this factor, a higher price is more aggressive on both sides.
        long sign = orders.isBuy(order) ? 1 : -1;
        if (OrderTerms.isAuction(condition.timeInForce())) {
            if (isAuction) {
                joinAuction(order, instrument);
            }
        } else if (instructions.getOrderType().hasStopPrice()) {
            if (sign * lastPrice >= sign * instructions.getStopPrice()) {
                triggerOrder(order, instrument, condition.timeInForce());
            }
        } else if (sign * lastPrice
                <= Math.min(sign * orders.getPrice(order), sign * computePegPrice(instructions, instrument, sign))) {
            matcher.recordFill(order, orders.getOpenQuantity(order), lastPrice);
        }
    }

    private void joinAuction(int order, Instrument instrument) {
        if (instrument.crossesReference(orders.isBuy(order), orders.getPrice(order))) {
            matcher.recordFill(order, orders.getOpenQuantity(order), instrument.referencePrice);
        } else {
            state.recordCancel(order, 0, Reason.VENUE_UNSOLICITED);
        }
    }

    private void triggerOrder(int order, Instrument instrument, TimeInForce timeInForce) {
        book.triggerOrder(order);
        if (book.isRanked(order)) {
            matcher.matchOrder(order, instrument, timeInForce == TimeInForce.FOK);
        }
    }

    private static long computePegPrice(OrderInstructions instructions, Instrument instrument, long sign) {
        long quoteOffset = switch (instructions.getPegType()) {
            case PRIMARY -> -sign * instrument.tickSize;
            case MARKET -> sign * instrument.tickSize;
            case MIDPOINT, NONE -> 0;
        };
        return instrument.referencePrice + quoteOffset + instructions.getPegOffset();
    }
}
