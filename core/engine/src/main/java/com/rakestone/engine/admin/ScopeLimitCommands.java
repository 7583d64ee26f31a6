package com.rakestone.engine.admin;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.ScopeLimitTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.StagedScopeLimitDecoder;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Changes the limits of the firm and of strategies. */
final class ScopeLimitCommands {
    /** A limit, or with a {@code groupId} that group's share of it. */
    private record Row(ScopeLimitType type, int groupId, long amount) {}

    private final State state;
    private final ScopeLimitTable table;
    private final OpenNotionals openNotionals;
    private final RiskNotifier notifier;

    ScopeLimitCommands(EngineServices services) {
        state = services.state();
        table = state.scopeLimits;
        notifier = new RiskNotifier(services);
        openNotionals = services.exposure().getOpenNotionals();
    }

    static void validateNewGroup(State state, int groupId) {
        if (state.group.isSet(GroupTable.HAS_FIRM_LIMITS)
                && groupId != state.group.getInt(GroupTable.GROUP_ID)
                && !state.registeredGroups.listIds().contains(groupId)) {
            throw new CommandRefusal(
                    "group " + groupId + " cannot join while the firm has limits, because it has no share of them;"
                            + " set them to none with 'limits set --firm', and again after this change");
        }
    }

    static ResultData.ScopeLimits describeLimits(State state, int row) {
        ScopeLimitTable table = state.scopeLimits;
        HaltTarget target = new HaltTarget(
                HaltScope.get((short) table.get(row, ScopeLimitTable.SCOPE)),
                table.getInt(row, ScopeLimitTable.TARGET_ID),
                "");
        Map<ScopeLimitType, Long> limits = new EnumMap<>(ScopeLimitType.class);
        Map<ScopeLimitType, Long> shares = new EnumMap<>(ScopeLimitType.class);
        Map<ScopeLimitType, Long> usages = new EnumMap<>(ScopeLimitType.class);
        for (ScopeLimitType type : ScopeLimitType.ALL) {
            if (table.hasLimit(row, type)) {
                limits.put(type, table.getLimit(row, type));
                shares.put(type, table.getShare(row, type));
                usages.put(type, getUsage(state, target, type));
            }
        }
        return new ResultData.ScopeLimits(
                target, limits, shares, usages, ScopeLimitTable.ATTRIBUTION.readAttribution(table, row));
    }

    CommandEffect setLimits(CommandEntryDecoder entry, Attribution attribution) {
        HaltScope scope = entry.scope();
        int targetId = scope == HaltScope.FIRM ? 0 : entry.targetId();
        List<Row> rows = state.staging.decodeRows(new StagedScopeLimitDecoder(), row -> decodeRow(scope, row));
        Validation.requireRange("limit row count", rows.size(), entry.rowCount(), entry.rowCount());
        List<Row> limits = rows.stream().filter(row -> row.groupId() == 0).toList();
        Validation.requireRange("limit count", limits.size(), 1, ScopeLimitType.ALL.size());
        validateTarget(scope, targetId);
        List<Long> shares =
                limits.stream().map(limit -> selectShare(scope, limit, rows)).toList();

        int row = table.findOrInsertRow(scope.value(), targetId);
        for (int index = 0; index < limits.size(); index++) {
            ScopeLimitType type = limits.get(index).type();
            storeChange(
                    row,
                    new ResultData.ScopeLimitChange(
                            new HaltTarget(scope, targetId, ""),
                            type,
                            table.getLimit(row, type),
                            limits.get(index).amount(),
                            shares.get(index),
                            attribution));
        }
        ScopeLimitTable.ATTRIBUTION.writeAttribution(table, row, attribution);
        boolean hasLimits = ScopeLimitType.ALL.stream().anyMatch(type -> table.hasLimit(row, type));
        if (scope == HaltScope.STRATEGY) {
            state.strategies.setFlag(targetId, StrategyTable.HAS_LIMITS, hasLimits);
        } else {
            state.group.setFlag(GroupTable.HAS_FIRM_LIMITS, hasLimits);
            applyFirmOpenNotional(row);
        }
        CommandEffect effect = new CommandEffect(limits.size(), describeLimits(state, row));
        if (!hasLimits) {
            table.deleteRow(row);
        }
        return effect;
    }

    private void storeChange(int row, ResultData.ScopeLimitChange change) {
        if (change.oldValue() != change.newValue() || change.share() != table.getShare(row, change.type())) {
            table.setLimit(row, change.type(), change.newValue(), change.share());
            state.scopeLimitHistory.appendChange(change);
            notifier.notifyScopeLimitChange(change.target(), change.type());
        }
    }

    private void applyFirmOpenNotional(int firmRow) {
        boolean hasLimit = table.hasLimit(firmRow, ScopeLimitType.MAX_OPEN_NOTIONAL);
        boolean isToggled = hasLimit != state.group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT);
        state.group.setFlag(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT, hasLimit);
        state.group.set(
                GroupTable.FIRM_OPEN_NOTIONAL_SHARE,
                hasLimit ? table.getShare(firmRow, ScopeLimitType.MAX_OPEN_NOTIONAL) : 0);
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            openNotionals.reviewLimit(accountId);
            if (isToggled && state.accounts.isSet(accountId, AccountTable.IS_HOME)) {
                state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
            }
        }
    }

    private static Row decodeRow(HaltScope scope, StagedScopeLimitDecoder row) {
        Validation.requireRange("typeIndex", row.typeIndex(), 0, ScopeLimitType.ALL.size() - 1);
        ScopeLimitType type = ScopeLimitType.ALL.get(row.typeIndex());
        if (!type.isValidFor(scope) || (row.groupId() != 0 && !type.isDivisible())) {
            throw new CommandRefusal(type.getColumnName() + " cannot be " + (row.groupId() == 0 ? "set" : "divided")
                    + " for scope " + scope);
        }
        return new Row(
                type, row.groupId(), Validation.requireRange(type.getColumnName(), row.amount(), 0, LimitType.NONE));
    }

    /** Returns the part of {@code limit} that this group enforces. */
    private long selectShare(HaltScope scope, Row limit, List<Row> rows) {
        List<Row> shares = rows.stream()
                .filter(row -> row.type() == limit.type() && row.groupId() != 0)
                .toList();
        if (!limit.type().isDivisible() || limit.amount() == LimitType.NONE || (shares.isEmpty() && !hasOtherGroup())) {
            return limit.amount();
        }
        long sum = shares.stream().mapToLong(Row::amount).reduce(0, Amounts::addSaturated);
        if (shares.isEmpty() || sum > limit.amount()) {
            throw new CommandRefusal((scope == HaltScope.FIRM ? "the firm's " : "the strategy's ")
                    + limit.type().getColumnName()
                    + " needs shares for its groups that add up to at most "
                    + limit.type().formatValue(limit.amount()));
        }
        int groupId = state.group.getInt(GroupTable.GROUP_ID);
        if (scope == HaltScope.STRATEGY && shares.stream().noneMatch(share -> share.groupId() == groupId)) {
            throw new CommandRefusal("the strategy's " + limit.type().getColumnName() + " has no share for group "
                    + groupId + "; repeat the command with the current configuration file, or after 'config apply'");
        }
        return shares.stream()
                .filter(share -> share.groupId() == groupId)
                .mapToLong(Row::amount)
                .sum();
    }

    /** A strategy that has left the group keeps its limits until its move has copied them. */
    private void validateTarget(HaltScope scope, int targetId) {
        if (scope == HaltScope.STRATEGY
                && !state.strategies.isConfigured(targetId)
                && table.findStrategyRow(targetId) == NO_ROW) {
            throw new CommandRefusal("unknown strategy " + targetId);
        }
    }

    private boolean hasOtherGroup() {
        return state.group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)
                || state.registeredGroups.listIds().stream()
                        .anyMatch(groupId -> groupId != state.group.getInt(GroupTable.GROUP_ID));
    }

    private static long getUsage(State state, HaltTarget target, ScopeLimitType type) {
        return switch (type) {
            case MAX_ORDERS_PER_SECOND ->
                target.scope() == HaltScope.FIRM
                        ? state.rateWindow.getAdmissionCount()
                        : state.strategies.get(target.id(), StrategyTable.ORDERS_IN_WINDOW);
            case MAX_OPEN_NOTIONAL -> state.group.getOpenNotional();
            case MAX_DENIALS_PER_SECOND -> state.strategies.get(target.id(), StrategyTable.DENIALS_IN_WINDOW);
            case MAX_IDENTICAL_ORDERS -> state.strategies.get(target.id(), StrategyTable.IDENTICAL_ORDER_COUNT);
        };
    }
}
