package com.rakestone.audit.reconcile;

import com.rakestone.audit.trail.TrailRecord;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;

/**
 * The terms with which a FIX venue has accepted an order or a replace. One that its record omits is 0 or empty, and is
 * not compared.
 *
 * @param location where the record has them, such as {@code line 12}
 * @param symbol the venue's name
 * @param side BUY or SELL
 */
record VenueTerms(
        String location, String account, String symbol, String side, String timeInForce, VenueAmounts amounts) {
    Differences compareOrder(TrailRecord request, ExecutionStatement statement) {
        // A venue may report the current price of a pegged order.
        boolean isPegged = request.instructions.getPegType() != PegType.NONE;
        Differences differences = compareAmounts(request.quantity, isPegged ? 0 : request.price, request.scale);
        compareText(differences, "account", request.account, statement.hasConstantAccount ? "" : account);
        compareText(differences, "symbol", statement.venueSymbols.getOrDefault(request.symbol, request.symbol), symbol);
        compareText(differences, "side", VenueExecution.formatSide(request.side.equals(Side.BUY.name())), side);
        compareText(differences, "time_in_force", request.timeInForce, timeInForce);
        return differences;
    }

    /** A {@code journalQuantity} of 0 is not compared either, nor a {@code journalPrice} of 0, as in a market order. */
    Differences compareAmounts(long journalQuantity, long journalPrice, Scale scale) {
        Differences differences = new Differences();
        if (journalQuantity != 0 && amounts.quantity().signum() != 0) {
            differences.compareQuantity(journalQuantity, scale, amounts);
        }
        if (journalPrice != 0 && amounts.price().signum() != 0) {
            differences.comparePrice(journalPrice, scale, amounts);
        }
        return differences;
    }

    private static void compareText(Differences differences, String fieldName, String journalText, String venueText) {
        if (!venueText.isEmpty()) {
            differences.compareValue(fieldName, journalText, venueText);
        }
    }
}
