package com.rakestone.gateway.monitoring;

import com.rakestone.engine.api.ResultData.AccountExposure;
import com.rakestone.gateway.metrics.MetricSet;
import com.rakestone.gateway.metrics.MetricSet.Family;
import com.rakestone.protocol.Prices;
import java.util.List;

/** The metrics that name accounts, for a scrape with the view key. */
final class AccountMetrics {
    static final int MAX_ACCOUNT_COUNT = 1024;

    private AccountMetrics() {}

    static void addMetrics(MetricSet metrics, List<AccountExposure> accounts) {
        Family ratios = metrics.addGauge("account_limit_use_ratio", "This group's use of the account's limit.");
        Family notionals =
                metrics.addGauge("account_notional", "The account's working or filled notional in this group.");
        Family rates = metrics.addGauge("account_orders_per_second", "The orders that count toward its rate limit.");
        for (AccountExposure account : LimitUse.selectHighest(accounts, MAX_ACCOUNT_COUNT)) {
            String name = account.account();
            for (LimitUse.Kind kind : LimitUse.Kind.values()) {
                ratios.addValue(LimitUse.getHighest(account, kind).ratio(), "account", name, "limit", kind.getLabel());
            }
            notionals.addValue((double) account.workingNotional() / Prices.SCALE, "account", name, "kind", "working");
            notionals.addValue((double) account.filledNotional() / Prices.SCALE, "account", name, "kind", "filled");
            rates.addValue(account.ordersInLastSecond(), "account", name);
        }
    }
}
