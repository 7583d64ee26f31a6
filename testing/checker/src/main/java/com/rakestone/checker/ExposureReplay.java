package com.rakestone.checker;

import com.rakestone.protocol.sbe.Side;

/** The exposure and the open notional of one account, after the {@link ExposureChange}s so far. */
final class ExposureReplay {
    final ExposureTotals totals;

    /**
     * How far reports raised the gross, long (in {@code workingBuys}) and short (in {@code workingSells}) amounts. Only
     * a bust, a late fill or a fill outside the band does, and a ledger does not show when the gateway learned of it.
     */
    final ExposureTotals exempt = new ExposureTotals();

    private final RunContext run;
    private final boolean exemptsReports;
    private final SymbolSum openNotional = new SymbolSum();

    ExposureReplay(RunContext run, String account, boolean exemptsReports) {
        this.run = run;
        this.exemptsReports = exemptsReports;
        totals = ExposureTotals.createOpening(run, account);
        totals.quantitiesBySymbolId.keySet().forEach(openNotional::markStale);
    }

    void addChange(ExposureChange change) {
        totals.addChange(change);
        openNotional.markStale(change.symbolId);
        long longIncrease = getIncrease(change, Side.BUY);
        long shortIncrease = getIncrease(change, Side.SELL);
        if (exemptsReports && !change.isAdmission() && getGrossIncrease(change) + longIncrease + shortIncrease > 0) {
            exempt.filledNotional += getGrossIncrease(change);
            exempt.getQuantities(change.symbolId).addAmounts(0, longIncrease, shortIncrease);
        }
    }

    static long getGrossIncrease(ExposureChange change) {
        return Math.max(0, change.workingNotional + change.filledNotional);
    }

    /** Returns what {@code change} adds to the long (BUY) or short (SELL) exposure. */
    static long getIncrease(ExposureChange change, Side side) {
        return Math.max(
                0, side == Side.BUY ? change.position + change.workingBuys : change.workingSells - change.position);
    }

    long getOpenNotional() {
        openNotional.updateSymbols(this::computeTerm);
        return openNotional.getTotal();
    }

    /** Returns the long (BUY) or short (SELL) position if every order of that side fills, less the exempt part. */
    long getWorstPosition(int symbolId, Side side) {
        ExposureTotals.Quantities held = totals.getQuantities(symbolId);
        ExposureTotals.Quantities exempted = exempt.getQuantities(symbolId);
        return side == Side.BUY
                ? held.workingBuys + held.position - exempted.workingBuys
                : held.workingSells - held.position - exempted.workingSells;
    }

    private long computeTerm(int symbolId) {
        SymbolRules rules = run.findSymbol(run.names.getName(symbolId));
        long quantity = Math.max(getWorstPosition(symbolId, Side.BUY), getWorstPosition(symbolId, Side.SELL));
        return rules == null ? 0 : rules.computeNotional(Math.max(0, quantity), rules.getBandTopValue());
    }
}
