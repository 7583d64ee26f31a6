package com.rakestone.gateway.monitoring;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ExposureReport;
import com.rakestone.engine.api.ResultData.AccountExposure;
import com.rakestone.engine.api.ResultData.ScopeLimits;
import com.rakestone.gateway.metrics.MetricSet;
import com.rakestone.gateway.metrics.MetricSet.Family;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.List;
import java.util.function.UnaryOperator;

/** The metrics of limit use. A scrape needs no key, so none names an account or a symbol. */
final class LimitMetrics {
    /** Series for smaller positions would appear and disappear with every order. */
    private static final double MIN_SHARED_POSITION_RATIO = 0.01;

    private LimitMetrics() {}

    static void addMetrics(MetricSet metrics, ReplicaView view, UnaryOperator<String> pseudonymizer) {
        view.getStatus().findCurrentEngine().ifPresent(engine -> addLimitsHashes(metrics, engine, pseudonymizer));
        view.exposures().ifPresent(report -> {
            addHighestUses(metrics, report.accounts());
            addScopeUses(metrics, report.scopeLimits());
            addSharedUses(metrics, view.hasSharedAccounts() ? report.accounts() : List.of(), pseudonymizer);
        });
    }

    /** A plain hash of a few round numbers would reveal them. */
    private static void addLimitsHashes(MetricSet metrics, EngineSummary engine, UnaryOperator<String> pseudonymizer) {
        Family hashes = metrics.addGauge("shared_limits", "1 for the hash of limits that the groups must agree on.");
        for (EngineSummary.LimitsHash row : engine.limitsHashes()) {
            hashes.addValue(
                    1,
                    "pseudonym",
                    pseudonymizer.apply(row.scope()),
                    "hash",
                    pseudonymizer.apply(row.scope() + "\n" + row.hash()));
        }
    }

    private static void addHighestUses(MetricSet metrics, List<AccountExposure> accounts) {
        Family ratios = metrics.addGauge(
                "limit_use_max_ratio", "The highest use of a limit among the accounts; 1 at the limit.");
        for (LimitUse.Kind kind : LimitUse.Kind.values()) {
            double ratio = accounts.stream()
                    .mapToDouble(account -> LimitUse.getHighest(account, kind).ratio())
                    .max()
                    .orElse(0);
            ratios.addValue(ratio, "limit", kind.getLabel());
        }
    }

    private static void addScopeUses(MetricSet metrics, List<ScopeLimits> rows) {
        Family ratios = metrics.addGauge(
                "scope_limit_use_max_ratio",
                "The highest use of a strategy's limit, or of this group's share of the firm's.");
        for (HaltScope scope : List.of(HaltScope.FIRM, HaltScope.STRATEGY)) {
            for (ScopeLimitType type : ScopeLimitType.ALL) {
                rows.stream()
                        .filter(row ->
                                row.target().scope() == scope && row.shares().containsKey(type))
                        .mapToDouble(row -> ExposureReport.computeRatio(
                                (double) row.usages().getOrDefault(type, 0L),
                                row.shares().getOrDefault(type, 0L)))
                        .max()
                        .ifPresent(
                                ratio -> ratios.addValue(ratio, "scope", scope.name(), "limit", type.getColumnName()));
            }
        }
    }

    /** Only a sum over the groups gives the firm-wide use, so each account and position needs a series of its own. */
    private static void addSharedUses(
            MetricSet metrics, List<AccountExposure> accounts, UnaryOperator<String> pseudonymizer) {
        Family ratios = metrics.addGauge("shared_limit_use_ratio", "This group's use of an account's firm-wide limit.");
        for (AccountExposure account : accounts) {
            LimitUse.streamUses(account).filter(LimitMetrics::hasSharedSeries).forEach(use -> {
                String name = use.symbol().isEmpty() ? account.account() : account.account() + "\n" + use.symbol();
                ratios.addValue(use.ratio(), "limit", use.kind().getLabel(), "pseudonym", pseudonymizer.apply(name));
            });
        }
    }

    /** The ratios of a position limit of 0 cannot be summed, and exceeding it raises OVER_LIMIT. */
    private static boolean hasSharedSeries(LimitUse use) {
        return use.symbol().isEmpty() || (use.limit() > 0 && Math.abs(use.ratio()) >= MIN_SHARED_POSITION_RATIO);
    }
}
