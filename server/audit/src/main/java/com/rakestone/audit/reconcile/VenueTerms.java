package com.rakestone.audit.reconcile;

import com.rakestone.audit.trail.TrailRecord;
import com.rakestone.protocol.PegType;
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
        String location, String account, String symbol, String side, String timeInForce, long quantity, long price) {
    Differences compareOrder(TrailRecord request, ExecutionStatement statement) {
        // A venue may report the current price of a pegged order.
        boolean isPegged = request.instructions.getPegType() != PegType.NONE;
        Differences differences = compareAmounts(request.quantity, isPegged ? 0 : request.price);
        compareText(differences, "account", request.account, statement.hasConstantAccount ? "" : account);
        compareText(differences, "symbol", statement.venueSymbols.getOrDefault(request.symbol, request.symbol), symbol);
        compareText(differences, "side", VenueExecution.formatSide(request.side.equals(Side.BUY.name())), side);
        compareText(differences, "time_in_force", request.timeInForce, timeInForce);
        return differences;
    }

    /** A {@code journalPrice} of 0, as in a market or stop order, is not compared. */
    Differences compareAmounts(long journalQuantity, long journalPrice) {
        Differences differences = new Differences();
        differences.compareAmounts(
                journalQuantity,
                journalPrice,
                quantity == 0 ? journalQuantity : quantity,
                price == 0 || journalPrice == 0 ? journalPrice : price);
        return differences;
    }

    private static void compareText(Differences differences, String fieldName, String journalText, String venueText) {
        if (!venueText.isEmpty()) {
            differences.compareValue(fieldName, journalText, venueText);
        }
    }
}
