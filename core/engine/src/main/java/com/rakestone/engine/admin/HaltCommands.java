package com.rakestone.engine.admin;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.OpenOrders;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.Kills;
import com.rakestone.engine.order.MassCancels;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Halt, kill and resume, and the query for what a kill has left open. */
final class HaltCommands {

    private final State state;
    private final HaltTable halts;
    private final OrderTable orders;
    private final Kills kills;
    private final MassCancels massCancels;
    private final RiskNotifier notifier;

    HaltCommands(EngineServices services) {

        state = services.state();
        halts = state.halts;
        orders = state.orders;
        kills = services.kills();
        massCancels = services.massCancels();
        notifier = new RiskNotifier(services);
    }

    /** Returns 0 if the target was already halted. */
    long haltOrders(CommandEntryDecoder entry, Attribution attribution) {
        long oldCount = halts.size();
        storeHalt(entry, attribution);
        return halts.size() - oldCount;
    }

    long killOrders(CommandEntryDecoder entry, Attribution attribution) {
        int halt = storeHalt(entry, attribution);
        halts.setFlag(halt, HaltTable.IS_KILL, true);
        return kills.startKill(halt);
    }

    long resumeOrders(CommandEntryDecoder entry) {
        int halt = halts.findRow(entry.scope().value(), resolveTargetId(entry));
        if (halt == SlotTable.NO_ROW) {
            return 0;
        }
        if (halts.isSet(halt, HaltTable.NEXT_ORDER)) {
            throw CommandRefusal.ofTemporary("the kill of this target has not queued all its cancels yet");
        }
        if ((entry.scope() == HaltScope.FIRM || entry.scope() == HaltScope.VENUE)
                && massCancels.isFirmCancelInTransit(resolveTargetId(entry))) {
            throw CommandRefusal.ofTemporary("a venue has not confirmed a mass cancel, which could end later orders");
        }
        state.layers.forEachLayer(SessionLayer::recordHaltedRequests);
        notifier.notifyHalt(halt, false);
        halts.deleteRow(halt);
        return 1;
    }

    OpenOrders findOpenOrders(CommandEntryDecoder entry) {
        int targetId = resolveTargetId(entry);
        int orderCount = state.orderScopes.countOpenOrders(entry.scope(), targetId);
        int[] sample = new int[Math.min(orderCount, OpenOrders.MAX_SAMPLE_SIZE)];
        state.orderScopes.findOpenOrders(entry.scope(), targetId, SlotTable.NO_ROW, sample);
        Stream<ResultData.OpenOrder> openOrders = IntStream.of(sample).mapToObj(this::describeOrder);
        DetachedOrderQuery detached = new DetachedOrderQuery(state, entry.scope(), targetId);
        return new OpenOrders(
                orderCount + detached.countOrders(),
                Stream.concat(openOrders, detached.streamOrders())
                        .limit(OpenOrders.MAX_SAMPLE_SIZE)
                        .toList());
    }

    private int storeHalt(CommandEntryDecoder entry, Attribution attribution) {
        if (entry.scope() == HaltScope.ACCOUNT) {
            AccountMoveCommands.requireServedAccount(state.accounts, entry.targetName());
        }
        int halt = halts.findOrInsertRow(entry.scope().value(), resolveTargetId(entry));
        HaltTable.ATTRIBUTION.writeAttribution(halts, halt, attribution);
        notifier.notifyHalt(halt, true);
        return halt;
    }

    int resolveTargetId(CommandEntryDecoder entry) {
        int id = entry.targetId();
        return switch (entry.scope()) {
            case FIRM -> 0;
            case ACCOUNT -> Validation.requireKnownName("account", state.accounts, entry.targetName());
            case SYMBOL -> Validation.requireKnownName("symbol", state.symbols, entry.targetName());
            case STRATEGY -> requireKnownId(entry, "strategy", state.strategies.isConfigured(id));
            case VENUE ->
                requireKnownId(
                        entry,
                        "venue",
                        state.sessions.listSessions().stream().anyMatch(session -> session.venueId() == id));
            default -> throw new CommandRefusal("unknown scope " + entry.scopeRaw());
        };
    }

    /** A halted target stays known after its removal from the topology, so that its halt can be ended. */
    private int requireKnownId(CommandEntryDecoder entry, String fieldName, boolean isConfigured) {
        if (!isConfigured && !halts.isHalted(entry.scope(), entry.targetId())) {
            throw new CommandRefusal("unknown " + fieldName + " " + entry.targetId());
        }
        return entry.targetId();
    }

    private ResultData.OpenOrder describeOrder(int order) {
        PositionKey key = PositionKey.ofPosition(state, orders.getInt(order, OrderTable.POSITION));
        return new ResultData.OpenOrder(
                orders.getInt(order, OrderTable.STRATEGY_ID),
                orders.getCurrentId(order),
                state.getVenueId(order),
                key.account(),
                key.symbol(),
                orders.getOpenQuantity(order),
                !orders.isCancelable(order),
                state.symbols.getScaleCode(state.getSymbolId(order)));
    }
}
