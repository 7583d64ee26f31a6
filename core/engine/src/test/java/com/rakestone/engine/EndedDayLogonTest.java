package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What clients learn about an ended trading day. */
class EndedDayLogonTest {
    private static final Topology TOPOLOGY = EngineFixture.createTopology(Capacities.DEFAULTS);
    private static final int NEXT_DAY = 20270111;
    private static final long TOKEN = 77;

    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void supersededInstanceGetsNoEventOfItsDay(boolean hasSuccessor, boolean expectsAcceptance) {
        EngineFixture group = new EngineFixture(TOPOLOGY);
        if (hasSuccessor) {
            group.applyEntry(group.prepareLogon(1).instanceId(9));
        }
        group.openOrder(buy(1, 10, 20));
        closeDay(group);
        group.applyCommand(new Command.OpenDay(NEXT_DAY));

        group.applyEntry(
                group.prepareLogon(1).instanceNumber(1).tradingDay(FIRST_DAY).connectionToken(TOKEN));

        assertThat(isAccepted(group)).isEqualTo(expectsAcceptance);
        assertThat(group.output.logouts.contains(new RecordingOutput.Logout(TOKEN, LogoutReason.SESSION_SUPERSEDED)))
                .isEqualTo(!expectsAcceptance);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void newGroupHasNoExecutionOfAnEarlierDay(boolean hasEndedDay, boolean expectsAcceptance) {
        EngineFixture group = new EngineFixture(TOPOLOGY);
        group.openOrder(buy(1, 10, 20));
        if (hasEndedDay) {
            closeDay(group);
            group.applyCommand(new Command.OpenDay(NEXT_DAY));
        }
        LogonEntryEncoder logon =
                group.prepareLogon(1).tradingDay(FIRST_DAY - 1).connectionToken(TOKEN);
        logon.flags().observer(true).executionHistory(true);

        group.applyEntry(logon);

        assertThat(isAccepted(group)).isEqualTo(expectsAcceptance);
    }

    @Test
    void strategyThatLostAnAccountIsListedUntilTheNextDay() {
        EngineFixture group = new EngineFixture(TOPOLOGY);
        List<Topology.Strategy> strategies = List.of(
                new Topology.Strategy(1, List.of("OTHER")),
                TOPOLOGY.strategies().get(1));
        closeDay(group);

        group.applyCommand(new Command.ApplyTopology(new Topology(
                TOPOLOGY.rulesVersion(),
                TOPOLOGY.capacities(),
                TOPOLOGY.sessions(),
                TOPOLOGY.routes(),
                strategies,
                TOPOLOGY.sharing())));

        assertThat(mayHaveLostAccount(group, 1)).isTrue();
        assertThat(mayHaveLostAccount(group, 2)).isFalse();
        group.applyCommand(new Command.OpenDay(NEXT_DAY));
        assertThat(mayHaveLostAccount(group, 1)).isFalse();
    }

    @Test
    void addedStrategyHasLostNoAccount() {
        EngineFixture group = new EngineFixture(TOPOLOGY);

        group.applyCommand(new Command.ApplyTopology(
                EngineFixture.extendTopology(TOPOLOGY, List.of(), List.of(new Topology.Strategy(3, List.of("MAIN"))))));

        assertThat(mayHaveLostAccount(group, 3)).isFalse();
    }

    private static boolean mayHaveLostAccount(EngineFixture group, int strategyId) {
        return group.engine.copyReferenceData().permissions().contains(new Permission(strategyId, ""));
    }

    private static boolean isAccepted(EngineFixture group) {
        return group.output.logons.stream().anyMatch(logon -> logon.connectionToken() == TOKEN);
    }

    private static void closeDay(EngineFixture group) {
        group.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> group.getVenue(venueId).confirmRequests());
    }
}
