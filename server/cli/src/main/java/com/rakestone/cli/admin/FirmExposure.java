package com.rakestone.cli.admin;

import com.rakestone.admin.ExposureSums;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.protocol.reference.Valuation;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An account's exposure over all its groups, with the limits of the first: its home group.
 *
 * @param groupId empty if the account spans groups
 */
record FirmExposure(Optional<Integer> groupId, ResultData.AccountExposure exposure) {
    static Collection<FirmExposure> sumGroups(GroupResults results) {
        Map<String, FirmExposure> sums = new LinkedHashMap<>();
        results.forEachData(
                ResultData.Exposures.class,
                (groupId, exposures) -> exposures
                        .accounts()
                        .forEach(account -> sums.merge(
                                account.account(),
                                new FirmExposure(Optional.of(groupId), account),
                                FirmExposure::addGroup)));
        return sums.values();
    }

    /** Returns each symbol's row in the group where its band has the highest value. */
    static Map<String, ResultData.SymbolRow> queryBandTops(AdminSession session) {
        return session.query(HaltTarget.FIRM, new Command.QuerySymbols("")).results().stream()
                .flatMap(result -> result.getData(ResultData.SymbolRows.class).rows().stream())
                .collect(Collectors.toMap(
                        ResultData.SymbolRow::symbol,
                        row -> row,
                        BinaryOperator.maxBy(Comparator.comparingLong(FirmExposure::getBandTopValue))));
    }

    private static long getBandTopValue(ResultData.SymbolRow row) {
        return Valuation.convertPrice(
                Math.max(row.maxPrice(), -row.minPrice()),
                row.valuation().computeFactor(row.getTerms().scale()));
    }

    private static long computeTerm(ResultData.PositionExposure position, ResultData.@Nullable SymbolRow symbol) {
        long quantity = Math.max(
                position.workingBuyQuantity() + position.position(),
                position.workingSellQuantity() - position.position());
        return symbol == null
                ? 0
                : Amounts.multiplyAndDivideUp(
                        quantity,
                        getBandTopValue(symbol),
                        symbol.getTerms().scale().getNotionalDivisor());
    }

    /** A gateway maintains this amount only under a limit, and includes the unused allocations of other groups. */
    static long computeOpenNotional(
            ResultData.AccountExposure exposure, Map<String, ResultData.SymbolRow> bandTopsBySymbol) {
        return exposure.positions().stream()
                .mapToLong(row -> computeTerm(row, bandTopsBySymbol.get(row.symbol())))
                .reduce(0, Amounts::addSaturated);
    }

    private FirmExposure addGroup(FirmExposure other) {
        return new FirmExposure(Optional.empty(), ExposureSums.addExposures(exposure, other.exposure));
    }
}
