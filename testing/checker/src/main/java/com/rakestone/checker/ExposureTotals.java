package com.rakestone.checker;

import com.rakestone.protocol.reference.OpeningPosition;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** The exposure of one account: a sum of {@link ExposureChange}s. */
final class ExposureTotals {
    final Int2ObjectOpenHashMap<Quantities> quantitiesBySymbolId = new Int2ObjectOpenHashMap<>();
    long workingNotional;
    long filledNotional;

    static ExposureTotals createOpening(RunContext run, String account) {
        ExposureTotals totals = new ExposureTotals();
        for (OpeningPosition opening : run.metadata.openingPositions()) {
            if (opening.account().equals(account)) {
                totals.getQuantities(run.names.internName(opening.symbol())).position = opening.position();
            }
        }
        return totals;
    }

    void addChange(ExposureChange change) {
        workingNotional += change.workingNotional;
        filledNotional += change.filledNotional;
        getQuantities(change.symbolId).addAmounts(change.position, change.workingBuys, change.workingSells);
    }

    Quantities getQuantities(int symbolId) {
        return quantitiesBySymbolId.computeIfAbsent(symbolId, key -> new Quantities());
    }

    /** The quantities of one symbol. */
    static final class Quantities {
        long position;
        long workingBuys;
        long workingSells;

        void addAmounts(long positionChange, long buysChange, long sellsChange) {
            position += positionChange;
            workingBuys += buysChange;
            workingSells += sellsChange;
        }
    }
}
