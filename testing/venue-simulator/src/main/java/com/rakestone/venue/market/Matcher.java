package com.rakestone.venue.market;

import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.book.OrderBook;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;

/** Executes orders against each other and against background orders. No execution is outside the current price band. */
final class Matcher {
    private final VenueState state;
    private final OrderBook book;
    private final OrderTable orders;
    private final VenueSwitches switches;
    private final BernoulliSampler sampler;
    private final DelayedReports delayedReports;

    Matcher(VenueState state, VenueSwitches switches, BernoulliSampler sampler, DelayedReports delayedReports) {
        this.state = state;
        this.switches = switches;
        this.sampler = sampler;
        this.delayedReports = delayedReports;
        book = state.getBook();
        orders = book.getOrders();
    }

    /** Executes a new or replaced order as far as its price allows, or not at all if {@code isFillOrKill} and a part would remain. */
    void matchOrder(int order, Instrument instrument, boolean isFillOrKill) {
        long limitPrice = orders.getPrice(order);
        if (instrument.crossesReference(orders.isBuy(order), limitPrice)) {
            long worstPrice = instrument.clampToTicks(limitPrice, Instrument.BACKGROUND_TICK_COUNT);
            long firstPrice =
                    sampler.drawEvent(switches.priceImprovementProbability()) ? instrument.referencePrice : worstPrice;
            if (matchRestingOrders(order, instrument, firstPrice)) {
                recordFill(
                        order,
                        isFillOrKill ? orders.getOpenQuantity(order) : drawBackgroundQuantity(order, instrument),
                        firstPrice);
            }
            // A remainder does not rest at a price beyond every background order: it trades with the last of them.
            if (limitPrice != worstPrice && matchRestingOrders(order, instrument, worstPrice)) {
                recordFill(order, orders.getOpenQuantity(order), worstPrice);
            }
        } else if (isFillOrKill
                && !book.hasQuantity(
                        instrument.symbolId, !orders.isBuy(order), limitPrice, orders.getOpenQuantity(order))) {
            return;
        }
        matchRestingOrders(order, instrument, limitPrice);
    }

    /** Sends one background order, with a random side and limit, against the best resting order. */
    void matchBackgroundOrder(Instrument instrument) {
        boolean hitsBuy = sampler.random().nextBoolean();
        int tickCount = sampler.random().nextInt(Instrument.BACKGROUND_TICK_COUNT + 1);
        long offset = tickCount * instrument.tickSize;
        long limitPrice = instrument.clampToTicks(instrument.referencePrice + (hitsBuy ? -offset : offset), tickCount);
        int order = book.findBestOrder(instrument.symbolId, hitsBuy, limitPrice);
        if (order != OrderTable.NO_ORDER) {
            long price = instrument.clampToTicks(orders.getPrice(order), Instrument.BACKGROUND_TICK_COUNT);
            recordFill(order, drawBackgroundQuantity(order, instrument), price);
        }
    }

    /** Trades with the other side up to {@code worstPrice}. Returns whether the order is still open. */
    private boolean matchRestingOrders(int order, Instrument instrument, long worstPrice) {
        while (orders.isOpen(order)) {
            int restingOrder = book.findBestOrder(instrument.symbolId, !orders.isBuy(order), worstPrice);
            if (restingOrder == OrderTable.NO_ORDER) {
                return true;
            }
            long quantity = Math.min(orders.getOpenQuantity(order), orders.getOpenQuantity(restingOrder));
            // The band may have moved past the resting order. Its edge then lies between the two limit prices.
            long price = instrument.clampToBand(orders.getPrice(restingOrder));
            recordFill(restingOrder, quantity, price);
            state.beginSecondSide();
            recordFill(order, quantity, price);
        }
        return false;
    }

    private long drawBackgroundQuantity(int order, Instrument instrument) {
        long openQuantity = orders.getOpenQuantity(order);
        long lotCount = openQuantity / instrument.lotSize;
        boolean isPartial = lotCount > 1 && sampler.drawEvent(switches.partialFillProbability());
        return isPartial ? sampler.random().nextLong(1, lotCount) * instrument.lotSize : openQuantity;
    }

    void recordFill(int order, long quantity, long price) {
        LedgerRow row = state.beginOrderRow(order, 0)
                .setField(LedgerField.QUANTITY, quantity)
                .setField(LedgerField.PRICE, price);
        state.recordRow(LedgerRowType.FILLED, Reason.NONE);
        if (sampler.drawEvent(switches.bustProbability())) {
            delayedReports.scheduleAfter(row);
        }
    }
}
