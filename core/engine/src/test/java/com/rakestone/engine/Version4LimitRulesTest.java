package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.reference.LimitType.MAX_GROSS_NOTIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.Reason;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test asserts the result of version 3, which journals must replay to, and that of version 4. */
@ParameterizedClass
@ValueSource(ints = {Versions.V3, Versions.V4})
class Version4LimitRulesTest {
    private final boolean isVersion4;
    private final DayScenario scenario;
    private final EngineFixture fixture;

    Version4LimitRulesTest(int version) {
        isVersion4 = version == Versions.V4;
        scenario = new DayScenario(version);
        fixture = scenario.fixture;
    }

    @Test
    void lateRetryOfAResumeDoesNotEndALaterKill() {
        fixture.sendCommand(1, new Command.Resume(HaltTarget.FIRM));
        IntStream.range(0, 4096).forEach(count -> fixture.applyCommand(new Command.Kill(HaltTarget.FIRM)));

        CommandResult retry = fixture.sendCommand(1, new Command.Resume(HaltTarget.FIRM));

        assertThat(retry.detail().contains("was applied earlier")).isEqualTo(isVersion4);
        assertThat(fixture.submitOrder(buy(1, 1, 20)).reason).isEqualTo(isVersion4 ? Reason.HALTED : Reason.NONE);
    }

    @Test
    void lateRetryOfATransferIsBookedOnce() {
        Command transfer = new Command.AdjustPosition(new OpeningPosition("MAIN", "XYZ", 4));
        fixture.sendCommand(1, transfer);
        IntStream.range(0, 4096).forEach(count -> fixture.applyCommand(new Command.Halt(HaltTarget.FIRM)));

        assertThat(fixture.sendCommand(1, transfer).isRetry()).isEqualTo(isVersion4);
    }

    @Test
    void correctionToALaterDateWithoutTheOptionKeepsTheFilledNotional() {
        fixture.setLimit(MAX_GROSS_NOTIONAL, 1000);
        scenario.rollDay(DayScenario.CORRECT_DAY - 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 45, 20)), 45, 20);

        scenario.rollDay(DayScenario.CORRECT_DAY);

        assertThat(fixture.submitOrder(buy(2, 45, 20)).reason)
                .isEqualTo(isVersion4 ? Reason.NOTIONAL_LIMIT : Reason.NONE);
    }

    @Test
    void marketBehindUtcRenewsItsFilledNotional() {
        scenario.rollDay(DayScenario.CORRECT_DAY - 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 45, 20)), 45, 20);
        fixture.advanceTime(TimeUnit.DAYS.toNanos(1));

        scenario.rollDay(DayScenario.CORRECT_DAY);

        assertThat(scenario.getFilledNotional()).isZero();
    }

    @Test
    void filledNotionalIsImportedOnlyWithoutARoute() {
        long notional = 3L << 31;
        fixture.applyCommand(new Command.BeginAccountImport("MOVED"));

        fixture.sendCommand(new Command.ImportFilledNotional("MOVED", notional));
        fixture.sendCommand(new Command.ImportFilledNotional("MAIN", notional));

        assertThat(fixture.engine.getExposure("MOVED").filledNotional()).isEqualTo(isVersion4 ? notional : 0);
        assertThat(scenario.getFilledNotional()).isZero();
    }
}
