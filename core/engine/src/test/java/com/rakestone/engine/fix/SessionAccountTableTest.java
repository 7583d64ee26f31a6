package com.rakestone.engine.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionAccountTableTest {
    private static final int DAY = 20300107;
    private static final int POOLED_COUNT = 32;
    private static final int SINGLE_SESSION_ID = POOLED_COUNT + 1;

    private final State state = new State(Capacities.MINIMAL);
    private final SessionAccountTable table = new SessionAccountTable(state.group, state.sessions);

    @BeforeEach
    void addSessions() {
        state.group.set(GroupTable.TRADING_DAY, DAY);
        for (int sessionId = 1; sessionId <= SINGLE_SESSION_ID; sessionId++) {
            state.sessions.addSession(new Topology.Session(sessionId, 1, "ALPHA"), true);
            state.sessions.set(sessionId, SessionTable.POOL_ID, sessionId <= POOLED_COUNT ? 1 : 0);
        }
    }

    @Test
    void poolOfManyStrategiesEvictsNoRow() {
        for (int strategyId = 1; strategyId <= 600; strategyId++) {
            for (int sessionId = 1; sessionId <= POOLED_COUNT; sessionId++) {
                table.recordOrder(sessionId, strategyId, 1000 + strategyId);
            }
        }
        assertThat(table.findAccount(1, 1, DAY)).isEqualTo(1001);
        assertThat(table.findAccount(SINGLE_SESSION_ID, 1, DAY)).isEqualTo(InboundMessage.UNKNOWN_ID);
    }

    @Test
    void sessionThatLeftItsPoolHasTheAccountsOfBothPeriods() {
        table.recordOrder(2, 1, 7);
        table.recordOrder(2, 2, 7);
        state.sessions.set(2, SessionTable.POOL_ID, 0);
        table.recordOrder(2, 1, 8);
        table.recordOrder(2, 2, 7);
        assertThat(table.findAccount(2, 1, DAY)).isEqualTo(InboundMessage.UNKNOWN_ID);
        assertThat(table.findAccount(2, 2, DAY)).isEqualTo(7);
    }
}
