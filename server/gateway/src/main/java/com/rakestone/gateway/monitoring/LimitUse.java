package com.rakestone.gateway.monitoring;

import static com.rakestone.engine.api.ExposureReport.computeRatio;

import com.rakestone.engine.api.ResultData.AccountExposure;
import com.rakestone.engine.api.ResultData.PositionExposure;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * An account's use of one limit.
 *
 * @param symbol empty unless it is a position limit
 * @param ratio 1 at the limit; negative for a position on the other side
 */
record LimitUse(Kind kind, String symbol, long limit, double ratio) {
    private static final int MAX_LISTED_ACCOUNTS = 10;

    enum Kind {
        OPEN_NOTIONAL,
        GROSS_NOTIONAL,
        ORDER_RATE,
        LONG_POSITION,
        SHORT_POSITION;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private record RankedAccount(AccountExposure account, boolean isOverLimit, double ratio) {}

    static Stream<LimitUse> streamUses(AccountExposure account) {
        double notional = (double) account.workingNotional() + account.filledNotional();
        return Stream.concat(
                Stream.of(
                        fromAmount(Kind.GROSS_NOTIONAL, "", notional, account.maxGrossNotional()),
                        fromAmount(
                                Kind.ORDER_RATE,
                                "",
                                (double) account.ordersInLastSecond(),
                                account.maxOrdersPerSecond())),
                Stream.concat(
                        account
                                .openNotional()
                                .map(open -> fromAmount(Kind.OPEN_NOTIONAL, "", (double) open.amount(), open.limit()))
                                .stream(),
                        account.positions().stream().flatMap(LimitUse::streamPositionUses)));
    }

    /** Returns a ratio of 0 and no symbol if no position uses the limit. */
    static LimitUse getHighest(AccountExposure account, Kind kind) {
        return streamUses(account)
                .filter(use -> use.kind() == kind && use.ratio() > 0)
                .max(Comparator.comparingDouble(LimitUse::ratio))
                .orElse(new LimitUse(kind, "", 0, 0));
    }

    /** Returns the accounts that are over a limit, then those that are closest to one. */
    static List<AccountExposure> selectHighest(Collection<AccountExposure> accounts) {
        return selectHighest(accounts, MAX_LISTED_ACCOUNTS);
    }

    static List<AccountExposure> selectHighest(Collection<AccountExposure> accounts, int maxCount) {
        return accounts.stream()
                .map(account -> new RankedAccount(
                        account,
                        account.isOverLimit(),
                        streamUses(account).mapToDouble(LimitUse::ratio).max().orElseThrow()))
                .sorted(Comparator.comparing(RankedAccount::isOverLimit)
                        .thenComparingDouble(RankedAccount::ratio)
                        .reversed())
                .limit(maxCount)
                .map(RankedAccount::account)
                .toList();
    }

    private static Stream<LimitUse> streamPositionUses(PositionExposure row) {
        double longQuantity = (double) row.workingBuyQuantity() + row.position();
        double shortQuantity = (double) row.workingSellQuantity() - row.position();
        return Stream.of(
                fromAmount(Kind.LONG_POSITION, row.symbol(), longQuantity, row.maxLongPosition()),
                fromAmount(Kind.SHORT_POSITION, row.symbol(), shortQuantity, row.maxShortPosition()));
    }

    private static LimitUse fromAmount(Kind kind, String symbol, double amount, long limit) {
        return new LimitUse(kind, symbol, limit, computeRatio(amount, limit));
    }
}
