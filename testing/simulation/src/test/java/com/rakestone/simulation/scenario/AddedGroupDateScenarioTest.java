package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.TradingDays;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An account with a filled notional moves to an added group, which has had no trading day. */
class AddedGroupDateScenarioTest extends GroupChangeScenario {
    private static final long FILLED_NOTIONAL = 1000;

    @ParameterizedTest
    @CsvSource({"0, false, 1000", "0, true, 1000", "1, false, 0", "1, true, 0"})
    void correctionOfAPastDateKeepsTheFilledNotional(int daysAfterToday, boolean isRepeated, long expectedNotional) {
        options.builder.layout(Layout.PER_ACCOUNT);
        options.addedGroupIds = Set.of(2);
        cluster = new SimulatedCluster(1, options);
        group = cluster.getGroup(1);
        LocalDate today = LocalDate.ofInstant(Instant.EPOCH.plusNanos(cluster.getWallClockTimeNs()), ZoneOffset.UTC);
        closeFirstGroup();
        cluster.getOperator().executeCommand(1, new Command.OpenConfirmedDay(TradingDays.fromDate(today.minusDays(3))));
        closeFirstGroup();
        cluster.getOperator().executeCommand(2, new Command.BeginAccountImport("ACCOUNT1"));
        cluster.getOperator().executeCommand(2, new Command.ImportFilledNotional("ACCOUNT1", FILLED_NOTIONAL));
        int tradingDay = TradingDays.fromDate(today.plusDays(daysAfterToday));
        if (isRepeated) {
            cluster.getOperator().executeCommand(1, new Command.OpenConfirmedDay(tradingDay));
        }

        new DayRoll(createRequests())
                .openDay(tradingDay, true, createOrigin())
                .groupResults()
                .forEach(GroupResult::requireDone);

        assertThat(queryGroup(2, new Command.QueryExposure("ACCOUNT1", false), ResultData.Exposures.class)
                        .accounts()
                        .get(0)
                        .filledNotional())
                .isEqualTo(expectedNotional);
    }

    private void closeFirstGroup() {
        cluster.getOperator().executeCommand(1, new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
    }
}
