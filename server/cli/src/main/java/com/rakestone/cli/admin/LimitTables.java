package com.rakestone.cli.admin;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.LimitsFile;
import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolScales;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats limits and their changes. */
final class LimitTables {
    private LimitTables() {}

    static void addLimits(GroupResults results, SymbolScales scales, Report report) {
        Table table = report.addTable(
                "limits",
                Stream.concat(Stream.of("group"), LimitsFile.WRITTEN_COLUMNS.getNames().stream())
                        .toArray(String[]::new));
        results.forEachData(ResultData.LimitRows.class, (groupId, limits) -> {
            for (LimitValues row : sortOverrides(limits.rows())) {
                table.addRow(Stream.concat(
                                Stream.of(groupId, row.account(), row.symbol()),
                                LimitType.DISPLAY_ORDER.stream()
                                        .map(type -> toCell(row.getLimit(type), type, scales.getScale(row.symbol()))))
                        .toArray());
            }
        });
    }

    /** {@code results} has either the state of each group, or its result of a change. */
    static void addScopeLimits(GroupResults results, Report report) {
        Table table = report.addTable(
                "scope_limits", "group", "owner", "limit", "value", "group_share", "in_use", "author", "reason");
        BiConsumer<Integer, ResultData.ScopeLimits> addRows = (groupId, row) -> new TreeMap<>(row.limits())
                .forEach((type, limit) -> table.addRow(
                        groupId,
                        GroupStatus.describeTarget(row.target()),
                        type.getColumnName(),
                        toCell(limit, type),
                        toCell(row.shares().getOrDefault(type, limit), type),
                        toCell(Math.min(row.usages().getOrDefault(type, 0L), LimitType.NONE - 1), type),
                        row.attribution().author(),
                        row.attribution().reason()));
        for (GroupResult result : results.results()) {
            if (result.data() instanceof ResultData.GroupState state) {
                state.scopeLimits().forEach(row -> addRows.accept(result.groupId(), row));
            } else if (result.data() instanceof ResultData.ScopeLimits row) {
                addRows.accept(result.groupId(), row);
            }
        }
    }

    static void addChanges(GroupResults results, SymbolScales scales, Report report) {
        Table table = report.addTable(
                "changes",
                "group",
                "journal_index",
                "time",
                "account",
                "symbol",
                "limit",
                "old_value",
                "new_value",
                "author",
                "key",
                "reason");
        results.forEachData(ResultData.LimitChanges.class, (groupId, changes) -> {
            for (ResultData.LimitChange change : changes.changes()) {
                Attribution origin = change.attribution();
                table.addRow(
                        groupId,
                        origin.journalIndex(),
                        Instant.EPOCH.plusNanos(origin.wallClockNs()),
                        change.account(),
                        change.symbol(),
                        change.type().getColumnName(),
                        toCell(change.oldValue(), change.type(), scales.getScale(change.symbol())),
                        toCell(change.newValue(), change.type(), scales.getScale(change.symbol())),
                        origin.author(),
                        origin.key(),
                        origin.reason());
            }
        });
    }

    static void addHistory(GroupResults results, SymbolScales scales, Report report) {
        addChanges(results, scales, report);
        Table table = report.addTable(
                "scope_changes",
                "group",
                "journal_index",
                "time",
                "owner",
                "limit",
                "old_value",
                "new_value",
                "group_share",
                "author",
                "key",
                "reason");
        results.forEachData(ResultData.LimitChanges.class, (groupId, changes) -> {
            for (ResultData.ScopeLimitChange change : changes.scopeChanges()) {
                Attribution origin = change.attribution();
                table.addRow(
                        groupId,
                        origin.journalIndex(),
                        Instant.EPOCH.plusNanos(origin.wallClockNs()),
                        GroupStatus.describeTarget(change.target()),
                        change.type().getColumnName(),
                        toCell(change.oldValue(), change.type()),
                        toCell(change.newValue(), change.type()),
                        toCell(change.share(), change.type()),
                        origin.author(),
                        origin.key(),
                        origin.reason());
            }
        });
    }

    /** Adds the listed changes of a limits file, and the number of those that the groups did not list. */
    static void addFileChanges(GroupResults results, SymbolScales scales, Report report) {
        report.addValue(
                "unlisted_change_count",
                results.results().stream()
                        .mapToLong(result -> result.data() instanceof ResultData.LimitChanges listed
                                ? result.affectedCount() - listed.changes().size()
                                : 0)
                        .sum());
        addChanges(results, scales, report);
    }

    static Optional<Object> toCell(long limit, LimitType type, Scale scale) {
        if (limit == LimitValues.UNSET) {
            return Optional.empty();
        }
        if (type.isMode()) {
            return Optional.of(limit != 0);
        }
        if (limit == LimitType.NONE && type.acceptsNone()) {
            return Optional.of(type.formatValue(limit));
        }
        return Optional.of(type.toDecimal(limit, scale));
    }

    private static Object toCell(long amount, ScopeLimitType type) {
        return amount == LimitType.NONE ? type.formatValue(amount) : new BigDecimal(type.formatValue(amount));
    }

    /** Keeps the order of the accounts, each with its own row first. */
    private static List<LimitValues> sortOverrides(List<LimitValues> rows) {
        Comparator<LimitValues> order =
                Comparator.comparing(row -> row.symbol().equals(LimitValues.ALL_SYMBOLS) ? "" : row.symbol());
        return rows.stream()
                .collect(Collectors.groupingBy(LimitValues::account, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(accountRows -> accountRows.stream().sorted(order))
                .toList();
    }
}
