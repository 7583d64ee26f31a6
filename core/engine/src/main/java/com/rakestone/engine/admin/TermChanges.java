package com.rakestone.engine.admin;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolTerms;
import java.util.BitSet;

/** Refuses a change of a symbol's terms that would give another meaning to a stored amount. */
final class TermChanges {
    private final State state;
    private final SymbolTable symbols;
    private final StagedSymbols rows;

    /** The symbols whose scale changes. */
    private final BitSet rescaledIds = new BitSet();

    /** The symbols that start or cease to allow negative prices. */
    private final BitSet signChangeIds = new BitSet();

    TermChanges(State state, StagedSymbols rows) {
        this.state = state;
        this.rows = rows;
        symbols = state.symbols;
    }

    /** Returns the symbols whose scale the prepared {@code definitionRows} change, or throws {@link CommandRefusal}. */
    BitSet validateRows(int[] definitionRows) {
        for (int row : definitionRows) {
            collectChange(row);
        }
        if (!rescaledIds.isEmpty() || !signChangeIds.isEmpty()) {
            state.positions.forEachRow(this::validatePosition);
        }
        return rescaledIds;
    }

    private void collectChange(int row) {
        int symbolId = rows.getSymbolId(row);
        if (!rows.hasTerms(row)) {
            if (!symbols.hasDefaultTerms(symbolId)) {
                throw rows.createRefusal(
                        row, " has decimals, a tick table or a price_band_amount, which its row must keep or replace");
            }
            return;
        }
        SymbolTerms terms = rows.getTerms(row);
        Scale scale = symbols.getScale(symbolId);
        // Groups apply a file one after another, and an allocation between them does not state its scale.
        if (terms.scale().quantityDecimals() != scale.quantityDecimals()
                && !symbols.isPlaceholder(symbolId)
                && state.group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            throw rows.createRefusal(
                    row, ": quantity_decimals cannot change while groups share an account; use a new symbol");
        }
        rescaledIds.set(symbolId, !terms.scale().equals(scale));
        signChangeIds.set(symbolId, terms.allowsNegativePrices() != symbols.allowsNegativePrices(symbolId));
    }

    /** Every order, execution, position and limit of a symbol has a row there, which only a day roll deletes. */
    private void validatePosition(int position) {
        PositionTable positions = state.positions;
        int symbolId = positions.getInt(position, PositionTable.SYMBOL_ID);
        if (rescaledIds.get(symbolId)) {
            throw PositionKey.ofPosition(state, position)
                    .createRefusal(
                            "the decimals cannot change while it has a position or a limit, or has had an order today");
        }
        if (signChangeIds.get(symbolId)
                && (positions.isSet(position, PositionTable.WORKING_BUYS)
                        || positions.isSet(position, PositionTable.WORKING_SELLS))) {
            throw PositionKey.ofPosition(state, position)
                    .createRefusal("allow_negative_prices cannot change while it has a working order");
        }
    }
}
