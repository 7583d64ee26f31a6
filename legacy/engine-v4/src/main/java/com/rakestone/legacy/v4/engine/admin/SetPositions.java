package com.rakestone.legacy.v4.engine.admin;

import static com.rakestone.legacy.v4.engine.risk.Amounts.addSaturated;

import com.rakestone.legacy.v4.engine.order.DoubtfulPositions;
import com.rakestone.legacy.v4.engine.order.EngineServices;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.OrderTable;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.StagingTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.protocol.sbe.HaltScope;
import com.rakestone.legacy.v4.protocol.sbe.StagedCurrentPositionDecoder;
import java.util.BitSet;

/** Records which executions of the open day the staged rows of 'positions set' may include. */
final class SetPositions {
    private final EngineServices services;
    private final State state;
    private final StagingTable staging;
    private final PositionTable positions;
    private final StagedCurrentPositionDecoder decoder = new StagedCurrentPositionDecoder();

    SetPositions(EngineServices services) {
        this.services = services;
        state = services.state();
        staging = state.staging;
        positions = state.positions;
    }

    boolean isCurrentPosition(int row) {
        return staging.getInt(row, StagingTable.ENTRY_TYPE) == StagedCurrentPositionDecoder.TEMPLATE_ID;
    }

    boolean isKept(int row) {
        return isCurrentPosition(row) && staging.decodeRow(row, decoder).isKept() != 0;
    }

    long getFilledQuantity(int row) {
        return staging.decodeRow(row, decoder).filledQuantity();
    }

    /** Follows the load. The caller reviews the accounts. */
    void markPositions() {
        BitSet workingPositions = new BitSet();
        for (int row = 1; row <= staging.size(); row++) {
            if (isCurrentPosition(row)) {
                int position = staging.getInt(row, StagingTable.TARGET);
                state.group.setFlag(GroupTable.HAS_SET_POSITION, true);
                positions.setFlag(position, PositionTable.IS_SET_TODAY, true);
                workingPositions.set(
                        position,
                        positions.isSet(position, PositionTable.WORKING_BUYS)
                                || positions.isSet(position, PositionTable.WORKING_SELLS));
                reserveUnreadExecutions(position, getFilledQuantity(row));
            }
        }
        if (!workingPositions.isEmpty()) {
            state.orderScopes.findOpenOrders(HaltScope.FIRM, 0).stream()
                    .filter(order -> workingPositions.get(state.orders.getInt(order, OrderTable.POSITION)))
                    .forEach(order -> state.orders.setFlag(order, OrderTable.PRECEDES_POSITION_SET, true));
        }
    }

    /** An execution that was booked after the client's query is added to the operator's quantity, which may include it. */
    private void reserveUnreadExecutions(int position, long queriedFilledQuantity) {
        long filledQuantity = addSaturated(
                positions.get(position, PositionTable.NET_QUANTITY),
                -positions.get(position, PositionTable.OPENING_QUANTITY));
        if (filledQuantity != queriedFilledQuantity) {
            new DoubtfulPositions(services)
                    .reserveCurrentExecution(position, addSaturated(filledQuantity, -queriedFilledQuantity));
            services.exposure()
                    .getOpenNotionals()
                    .updatePosition(positions.getInt(position, PositionTable.ACCOUNT_ID), position);
        }
    }
}
