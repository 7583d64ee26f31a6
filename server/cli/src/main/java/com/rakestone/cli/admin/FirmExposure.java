package com.rakestone.cli.admin;

import com.rakestone.admin.ExposureSums;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.protocol.reference.Valuation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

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

    /** Returns the value of one unit at the top of each symbol's band. */
    static Map<String, Long> queryBandTops(AdminSession session) {
        return session.query(HaltTarget.FIRM, new Command.QuerySymbols("")).results().stream()
                .flatMap(result -> result.getData(ResultData.SymbolRows.class).rows().stream())
                .collect(Collectors.toMap(
                        ResultData.SymbolRow::symbol,
                        row -> Valuation.convertPrice(
                                row.maxPrice(), row.valuation().computeFactor()),
                        Math::max));
    }

    /** A gateway maintains this amount only under a limit, and includes the unused allocations of other groups. */
    static long computeOpenNotional(ResultData.AccountExposure exposure, Map<String, Long> bandTopsBySymbol) {
        return exposure.positions().stream()
                .mapToLong(row -> Amounts.multiplySaturated(
                        Math.max(row.workingBuyQuantity() + row.position(), row.workingSellQuantity() - row.position()),
                        bandTopsBySymbol.getOrDefault(row.symbol(), 0L)))
                .reduce(0, Amounts::addSaturated);
    }

    private FirmExposure addGroup(FirmExposure other) {
        return new FirmExposure(Optional.empty(), ExposureSums.addExposures(exposure, other.exposure));
    }
}
