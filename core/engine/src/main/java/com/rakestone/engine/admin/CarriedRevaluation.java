package com.rakestone.engine.admin;

import static com.rakestone.engine.state.CarriedExposureTable.FACTOR;
import static com.rakestone.engine.state.CarriedExposureTable.NOTIONAL;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.Column;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;

/** Raises the notional of detached sessions' orders, as {@link OrderRevaluation} does for the open ones. */
final class CarriedRevaluation {
    private final State state;
    private final CarriedExposureTable rows;
    private final Map<Integer, ValuationRise> rises;

    /** {@code rises} are by symbol ID. */
    CarriedRevaluation(State state, Map<Integer, ValuationRise> rises) {
        this.state = state;
        this.rises = rises;
        rows = state.carriedExposure;
    }

    /** Must precede the change of the symbols. Throws {@link CommandRefusal}, and changes nothing, on an overflow. */
    void revalueRows() {
        Map<Integer, Long> notionalsByAccount = new HashMap<>();
        rows.forEachRow(row -> {
            int accountId = getPositionValue(row, PositionTable.ACCOUNT_ID);
            long notional = computeNotional(row);
            long total = Amounts.addSaturated(
                    notionalsByAccount.getOrDefault(
                                    accountId, state.accounts.get(accountId, AccountTable.WORKING_NOTIONAL))
                            - rows.get(row, NOTIONAL),
                    notional);
            if (total == Amounts.SATURATED) {
                throw PositionKey.ofPosition(state, rows.getPosition(row))
                        .createRefusal(
                                "the new price band or valuation overflows the working notional of detached orders");
            }
            notionalsByAccount.put(accountId, total);
        });
        rows.forEachRow(row -> {
            long increase = computeNotional(row) - rows.get(row, NOTIONAL);
            state.accounts.add(
                    getPositionValue(row, PositionTable.ACCOUNT_ID), AccountTable.WORKING_NOTIONAL, increase);
            rows.add(row, NOTIONAL, increase);
            rows.set(row, FACTOR, Math.max(getFactor(row), getRise(row).buyFactor()));
        });
    }

    /** A row has no prices, so it grows by the ratio of the factors. */
    private long computeNotional(int row) {
        long notional = BigDecimal.valueOf(rows.get(row, NOTIONAL))
                .multiply(
                        BigDecimal.valueOf(Math.max(getFactor(row), getRise(row).buyFactor())))
                .divide(BigDecimal.valueOf(getFactor(row)), 0, RoundingMode.CEILING)
                .min(BigDecimal.valueOf(Amounts.SATURATED))
                .longValueExact();
        int symbolId = getPositionValue(row, PositionTable.SYMBOL_ID);
        long bandTopValue = rows.isSell(row)
                        || state.symbols.allowsNegativePrices(symbolId)
                        || rows.isSet(row, CarriedExposureTable.HAS_UNPROTECTED_ORDER)
                ? getRise(row).sellPrice()
                : 0;
        return Math.max(
                notional,
                state.symbols.computeNotional(symbolId, rows.get(row, CarriedExposureTable.QUANTITY), bandTopValue));
    }

    /** Returns a factor at which the row's orders are valued at least. */
    private long getFactor(int row) {
        return Math.max(
                rows.get(row, FACTOR),
                state.symbols.getFactor(getPositionValue(row, PositionTable.SYMBOL_ID), SymbolTable.BUY_FACTOR));
    }

    private ValuationRise getRise(int row) {
        return rises.getOrDefault(getPositionValue(row, PositionTable.SYMBOL_ID), ValuationRise.NONE);
    }

    private int getPositionValue(int row, Column column) {
        return state.positions.getInt(rows.getPosition(row), column);
    }
}
