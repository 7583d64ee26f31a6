package com.rakestone.engine.allocation;

import static com.rakestone.engine.state.AllocationTable.NO_SYMBOL;

import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.AccountGroupTable;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Copies allocations into immutable records. It changes no state. */
public final class AllocationQueries {
    private final State state;
    private final Balances balances;
    private final Mailbox mailbox;

    AllocationQueries(AllocationContext shared) {
        state = shared.state();
        balances = shared.balances();
        mailbox = shared.mailbox();
    }

    public AllocationSummary getSummary() {
        return new AllocationSummary(state.shared.waitingRequests.size(), mailbox.listPeers());
    }

    public Topology.Sharing getSharing() {
        return new Topology.Sharing(
                state.group.getInt(GroupTable.GROUP_ID),
                state.group.getInt(GroupTable.MAX_ALLOCATION_WAIT_MS),
                selectShared(IntStream.range(0, state.accounts.size()))
                        .mapToObj(accountId -> new Topology.SharedAccount(
                                state.accounts.getName(accountId), state.shared.accountGroups.listGroupIds(accountId)))
                        .toList());
    }

    public ResultData.Allocations getAllocations(IntStream accountIds, boolean includesSymbols) {
        List<ResultData.Allocation> rows = new ArrayList<>();
        selectShared(accountIds).forEach(accountId -> {
            for (LimitType type : AllocationTable.TYPES) {
                rows.add(describeAllocation(accountId, type, NO_SYMBOL));
                int baseRow = state.shared.allocations.findAllocation(accountId, type, NO_SYMBOL);
                if (includesSymbols && type.isPerSymbol() && baseRow != SlotTable.NO_ROW) {
                    balances.streamSymbolIds(baseRow)
                            .forEach(symbolId -> rows.add(describeAllocation(accountId, type, symbolId)));
                }
            }
        });
        return new ResultData.Allocations(rows, getSummary());
    }

    /** Returns the rows of {@link #getAllocations} that apply to an order. */
    public List<ResultData.Allocation> listOrderAllocations(int accountId, int symbolId) {
        if (!state.accounts.isSet(accountId, AccountTable.IS_SHARED)) {
            return List.of();
        }
        AllocationTable table = state.shared.allocations;
        boolean hasPosition = state.positions.findRow(accountId, symbolId) != SlotTable.NO_ROW;
        List<ResultData.Allocation> rows = new ArrayList<>();
        for (LimitType type : AllocationTable.TYPES) {
            boolean hasSymbolRow = type.isPerSymbol()
                    && table.findAllocation(accountId, type, NO_SYMBOL) != SlotTable.NO_ROW
                    && (hasPosition || table.findAllocation(accountId, type, symbolId) != SlotTable.NO_ROW);
            rows.add(describeAllocation(accountId, type, hasSymbolRow ? symbolId : NO_SYMBOL));
        }
        return rows;
    }

    private IntStream selectShared(IntStream accountIds) {
        return accountIds.filter(accountId -> state.accounts.isSet(accountId, AccountTable.IS_SHARED));
    }

    private ResultData.Allocation describeAllocation(int accountId, LimitType type, int symbolId) {
        return new ResultData.Allocation(
                state.accounts.getName(accountId),
                symbolId == NO_SYMBOL ? LimitValues.ALL_SYMBOLS : state.symbols.getName(symbolId),
                type,
                state.shared.accountGroups.getGroupId(accountId, AccountGroupTable.HOME_INDEX),
                balances.getLimit(accountId, type, symbolId),
                balances.getAllocation(accountId, type, symbolId),
                balances.getUsage(accountId, type, symbolId),
                balances.isFrozen(accountId, type, symbolId));
    }
}
