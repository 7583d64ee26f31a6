package com.rakestone.engine.admin;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.ScopeLimitTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Rule;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.StagedScopeLimitDecoder;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Changes the limits of the firm and of strategies. */
final class ScopeLimitCommands {
    private static final String ONE_GROUP_REASON = "because each group knows only its own orders";

    private final State state;
    private final ScopeLimitTable table;
    private final OpenNotionals openNotionals;

    ScopeLimitCommands(EngineServices services) {
        state = services.state();
        table = state.scopeLimits;
        openNotionals = services.exposure().getOpenNotionals();
    }

    static void validateNewGroup(State state, int groupId) {
        if (state.group.isSet(GroupTable.HAS_FIRM_LIMITS) && groupId != state.group.getInt(GroupTable.GROUP_ID)) {
            throw new CommandRefusal("group " + groupId + " cannot join while the firm has limits, " + ONE_GROUP_REASON
                    + "; set them to none with 'limits set --firm'");
        }
    }

    static ResultData.ScopeLimits describeLimits(State state, int row) {
        ScopeLimitTable table = state.scopeLimits;
        HaltTarget target = new HaltTarget(
                HaltScope.get((short) table.get(row, ScopeLimitTable.SCOPE)),
                table.getInt(row, ScopeLimitTable.TARGET_ID),
                "");
        Map<ScopeLimitType, Long> limits = new EnumMap<>(ScopeLimitType.class);
        Map<ScopeLimitType, Long> usages = new EnumMap<>(ScopeLimitType.class);
        for (ScopeLimitType type : ScopeLimitType.ALL) {
            if (table.hasLimit(row, type)) {
                limits.put(type, table.getLimit(row, type));
                usages.put(type, getUsage(state, target, type));
            }
        }
        return new ResultData.ScopeLimits(
                target, limits, usages, ScopeLimitTable.ATTRIBUTION.readAttribution(table, row));
    }

    CommandEffect setLimits(CommandEntryDecoder entry, Attribution attribution) {
        HaltScope scope = entry.scope();
        int targetId = scope == HaltScope.FIRM ? 0 : entry.targetId();
        Validation.requireRange("rowCount", entry.rowCount(), 1, ScopeLimitType.ALL.size());
        List<Map.Entry<ScopeLimitType, Long>> limits =
                state.staging.decodeRows(new StagedScopeLimitDecoder(), row -> decodeLimit(scope, row));
        Validation.requireRange("limit row count", limits.size(), entry.rowCount(), entry.rowCount());
        validateTarget(scope, targetId, limits.stream().anyMatch(limit -> limit.getValue() != LimitType.NONE));

        int row = table.findOrInsertRow(scope.value(), targetId);
        limits.forEach(limit -> table.setLimit(row, limit.getKey(), limit.getValue()));
        ScopeLimitTable.ATTRIBUTION.writeAttribution(table, row, attribution);
        boolean hasLimits = ScopeLimitType.ALL.stream().anyMatch(type -> table.hasLimit(row, type));
        if (scope == HaltScope.STRATEGY) {
            state.strategies.setFlag(targetId, StrategyTable.HAS_LIMITS, hasLimits);
        } else {
            state.group.setFlag(GroupTable.HAS_FIRM_LIMITS, hasLimits);
            state.group.setFlag(
                    GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT, table.hasLimit(row, ScopeLimitType.MAX_OPEN_NOTIONAL));
            IntStream.range(0, state.accounts.size()).forEach(openNotionals::reviewLimit);
        }
        CommandEffect effect = new CommandEffect(limits.size(), describeLimits(state, row));
        if (!hasLimits) {
            table.deleteRow(row);
        }
        return effect;
    }

    private static Map.Entry<ScopeLimitType, Long> decodeLimit(HaltScope scope, StagedScopeLimitDecoder row) {
        Validation.requireRange("typeIndex", row.typeIndex(), 0, ScopeLimitType.ALL.size() - 1);
        ScopeLimitType type = ScopeLimitType.ALL.get(row.typeIndex());
        if (!type.isValidFor(scope)) {
            throw new CommandRefusal(type.getColumnName() + " cannot be set for scope " + scope);
        }
        return Map.entry(type, Validation.requireRange(type.getColumnName(), row.amount(), 0, LimitType.NONE));
    }

    /** A strategy that has left the group keeps its limits until its move has copied them. */
    private void validateTarget(HaltScope scope, int targetId, boolean setsLimit) {
        if (!state.group.isActive(Rule.SCOPE_LIMITS)) {
            throw new CommandRefusal("limits of scope " + scope + " need version 3");
        }
        if (scope == HaltScope.STRATEGY
                && !state.strategies.isConfigured(targetId)
                && table.findStrategyRow(targetId) == NO_ROW) {
            throw new CommandRefusal("unknown strategy " + targetId);
        }
        if (scope == HaltScope.FIRM && setsLimit && hasOtherGroup()) {
            throw new CommandRefusal("limits of the firm need the layout 'shared', " + ONE_GROUP_REASON);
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
