package com.rakestone.engine.risk;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.state.VenueFeatureTable;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;

/**
 * Checks the terms that a plain limit order lacks. A market or stop order gets the edge of the band as its price, so that
 * the other checks and its reservation treat it as a limit order. Each check returns false after a denial. See journal/order-types.md.
 */
public final class OrderTypeChecks {
    private final State state;
    private final SymbolTable symbols;
    private final Outcome outcome;

    public OrderTypeChecks(State state, Outcome outcome) {
        this.state = state;
        this.outcome = outcome;
        symbols = state.symbols;
    }

    /** Precedes the other checks of a new order, whose price it may set. */
    public boolean checkNewOrder(Candidate candidate) {
        if (!OrderTerms.hasInstructions(candidate.attributes)) {
            return checkFeatures(candidate);
        }
        if (candidate.scaleCode != symbols.getScaleCode(candidate.symbolId)) {
            // Its amounts have no meaning, and the other checks deny it for that reason.
            return true;
        }
        byte[] instructions = candidate.instructions;
        TimeInForce timeInForce = OrderTerms.getTimeInForce(candidate.attributes);
        if (OrderTypeFields.findConflict(instructions, timeInForce, candidate.quantity, candidate.price) != null) {
            return deny(InvalidOrders.CONFLICTING_TERMS);
        }
        if (!checkFeatures(candidate)
                || !checkExtraFields(candidate)
                || !checkAmounts(candidate.symbolId, instructions)) {
            return false;
        }
        if (OrderTypeFields.getOrderType(instructions).hasLimitPrice()) {
            return true;
        }
        boolean isUnprotected = OrderTypeFields.isUnprotected(instructions);
        if (isUnprotected && state.ownBooks.isEnabled(candidate.accountId)) {
            return deny(InvalidOrders.UNPROTECTED_SELF_TRADE);
        }
        candidate.price = computeProtectionPrice(candidate);
        return checkOrderNotional(candidate);
    }

    /** Precedes the other checks of a replace. That of a market or stop order keeps its protection price, and may state it as 0. */
    public boolean checkReplace(Candidate candidate) {
        if (state.orders.getOrderType(candidate.order).hasLimitPrice()) {
            return true;
        }
        long protectionPrice = state.orders.get(candidate.order, OrderTable.PRICE);
        if (candidate.price != 0 && candidate.price != protectionPrice) {
            return deny(InvalidOrders.REPLACED_PROTECTION_PRICE);
        }
        candidate.price = protectionPrice;
        return true;
    }

    /** A market or stop order has no price of its own, so on either side it counts at the top of the band. */
    public boolean checkOrderNotional(Candidate candidate) {
        long limit = state.limits.getAccountLimit(candidate.accountId, LimitType.MAX_ORDER_NOTIONAL);
        long notional = symbols.computeNotional(
                candidate.symbolId, Math.max(0, candidate.quantity), symbols.getBandTopValue(candidate.symbolId));
        return outcome.checkLimit(Reason.ORDER_LIMIT, limit, 0, notional) || outcome.markNotional();
    }

    private boolean checkFeatures(Candidate candidate) {
        int featureMask = OrderFeature.computeMask(candidate.attributes, candidate.instructions);
        if (featureMask == 0) {
            return true;
        }
        int venue = state.venueFeatures.findVenue(OrderTerms.getVenueId(candidate.attributes));
        if (venue == NO_ROW) {
            return outcome.deny(Reason.SESSION_DOWN);
        }
        long missingMask = featureMask & ~state.venueFeatures.get(venue, VenueFeatureTable.FEATURE_MASK);
        return missingMask == 0
                || outcome.deny(Reason.INVALID_ORDER, 0, InvalidOrders.UNSUPPORTED_FEATURE, missingMask);
    }

    private boolean checkExtraFields(Candidate candidate) {
        ExtraFields fields = candidate.extraFields;
        if (fields.isEmpty()) {
            return true;
        }
        if (fields.findProblem() != null) {
            return deny(InvalidOrders.INVALID_EXTRA_FIELDS);
        }
        int venue = state.venueFeatures.findVenue(OrderTerms.getVenueId(candidate.attributes));
        if (venue == NO_ROW) {
            return outcome.deny(Reason.SESSION_DOWN);
        }
        for (int offset = 0; offset < fields.getLength(); offset = fields.getNextOffset(offset)) {
            if (!state.venueFeatures.permitsTag(venue, fields.getTag(offset))) {
                return outcome.deny(Reason.INVALID_ORDER, 0, InvalidOrders.UNPERMITTED_TAG, fields.getTag(offset));
            }
        }
        // A strategy's open orders are an upper bound of those with extra fields.
        long limit = CapacityShares.computeLimit(
                state.group,
                state.venueFeatures.get(venue, VenueFeatureTable.MAX_ORDERS_WITH_EXTRA_FIELDS),
                state.strategies.get(candidate.strategyId, StrategyTable.OPEN_ORDER_COUNT));
        return outcome.checkLimit(Reason.CAPACITY, limit, state.orders.extraFields.size(), 1);
    }

    private boolean checkAmounts(int symbolId, byte[] instructions) {
        if (OrderTypeFields.getDisplayQuantity(instructions) % symbols.get(symbolId, SymbolTable.LOT_SIZE) != 0) {
            return deny(InvalidOrders.INVALID_DISPLAY_QUANTITY);
        }
        long stopPrice = OrderTypeFields.getStopPrice(instructions);
        return !OrderTypeFields.hasStopPrice(instructions)
                || (stopPrice >= symbols.get(symbolId, SymbolTable.MIN_PRICE)
                        && stopPrice <= symbols.get(symbolId, SymbolTable.MAX_PRICE)
                        && stopPrice % symbols.findTickSize(symbolId, stopPrice) == 0)
                || deny(InvalidOrders.INVALID_STOP_PRICE);
    }

    /** Returns the most aggressive tick within the band. */
    private long computeProtectionPrice(Candidate candidate) {
        long edge = symbols.get(candidate.symbolId, candidate.isSell() ? SymbolTable.MIN_PRICE : SymbolTable.MAX_PRICE);
        long tickSize = symbols.findTickSize(candidate.symbolId, edge);
        return candidate.isSell() ? edge + Math.floorMod(-edge, tickSize) : edge - Math.floorMod(edge, tickSize);
    }

    private boolean deny(int cause) {
        return outcome.deny(Reason.INVALID_ORDER, 0, cause, 0);
    }
}
