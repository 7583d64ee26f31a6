package com.rakestone.cli.admin;

import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.reference.SymbolScales;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A limit of a file that is below an account's current exposure over all groups. */
record LimitExcess(String account, String symbol, LimitType type, long limit, long usage) {
    /** Adds the accounts that would be over {@code limits} to {@code report}. A limit that the file omits counts as 0. */
    static void reportExcesses(
            LimitTable limits,
            GroupResults exposures,
            Map<String, ResultData.SymbolRow> bandTopsBySymbol,
            SymbolScales scales,
            Report report) {
        Map<String, AccountLimits> limitsByAccount =
                limits.accounts().stream().collect(Collectors.toMap(AccountLimits::account, row -> row));
        Map<List<String>, SymbolLimits> overrides = limits.overrides().stream()
                .collect(Collectors.toMap(row -> List.of(row.account(), row.symbol()), row -> row));
        Table table = report.addTable("over_limit", "over_limit_account", "symbol", "limit", "new_value", "in_use");
        for (FirmExposure firm : FirmExposure.sumGroups(exposures)) {
            String account = firm.exposure().account();
            listUsages(
                            firm.exposure(),
                            limitsByAccount.getOrDefault(account, new AccountLimits(account, Map.of())),
                            overrides,
                            bandTopsBySymbol,
                            scales)
                    .stream()
                    .filter(row -> row.usage > Math.max(0, row.limit))
                    .forEach(row -> table.addRow(
                            row.account,
                            row.symbol,
                            row.type.getColumnName(),
                            Optional.of(row.limit)
                                    .filter(limit -> limit != LimitType.UNSET)
                                    .map(limit -> row.toUserUnits(limit, scales)),
                            row.toUserUnits(row.usage, scales)));
        }
    }

    private static List<LimitExcess> listUsages(
            ResultData.AccountExposure exposure,
            AccountLimits limits,
            Map<List<String>, SymbolLimits> overrides,
            Map<String, ResultData.SymbolRow> bandTopsBySymbol,
            SymbolScales scales) {
        String account = exposure.account();
        List<LimitExcess> usages = new ArrayList<>();
        long maxOpenNotional = limits.getLimit(LimitType.MAX_OPEN_NOTIONAL);
        if (LimitType.MAX_OPEN_NOTIONAL.isEnabledBy(maxOpenNotional)) {
            usages.add(new LimitExcess(
                    account,
                    LimitValues.ALL_SYMBOLS,
                    LimitType.MAX_OPEN_NOTIONAL,
                    maxOpenNotional,
                    FirmExposure.computeOpenNotional(exposure, bandTopsBySymbol)));
        }
        usages.add(new LimitExcess(
                account,
                LimitValues.ALL_SYMBOLS,
                LimitType.MAX_GROSS_NOTIONAL,
                limits.maxGrossNotional(),
                exposure.workingNotional() + exposure.filledNotional()));
        for (ResultData.PositionExposure position : exposure.positions()) {
            SymbolLimits override = overrides.get(List.of(account, position.symbol()));
            for (LimitType type : List.of(LimitType.MAX_LONG_POSITION, LimitType.MAX_SHORT_POSITION)) {
                long overrideLimit = override == null ? LimitType.UNSET : override.getLimit(type);
                usages.add(new LimitExcess(
                        account,
                        position.symbol(),
                        type,
                        overrideLimit == LimitType.UNSET
                                ? scales.getScale(position.symbol()).fromWholeQuantity(limits.getLimit(type))
                                : overrideLimit,
                        type == LimitType.MAX_LONG_POSITION
                                ? position.position() + position.workingBuyQuantity()
                                : position.workingSellQuantity() - position.position()));
            }
        }
        return usages;
    }

    private BigDecimal toUserUnits(long amount, SymbolScales scales) {
        return type.toDecimal(amount, scales.getScale(symbol));
    }
}
