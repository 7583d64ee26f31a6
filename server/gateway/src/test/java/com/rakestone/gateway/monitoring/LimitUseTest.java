package com.rakestone.gateway.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.ExposureSums;
import com.rakestone.engine.api.ResultData.AccountExposure;
import com.rakestone.engine.api.ResultData.PositionExposure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LimitUseTest {
    @Test
    void accountAtPositionLimitIsListedBeforeAccountsWithMoreNotional() {
        List<AccountExposure> accounts = new ArrayList<>(Collections.nCopies(
                20, new AccountExposure("OTHER", 900, 0, 1000, 0, 10, false, List.of(), Optional.empty())));
        accounts.add(createAccount(-60, 40));

        assertThat(LimitUse.selectHighest(accounts)).hasSize(10).startsWith(createAccount(-60, 40));
    }

    @Test
    void positionInAnotherGroupOffsetsTheUse() {
        AccountExposure sum = ExposureSums.addExposures(createAccount(-60, 40), createAccount(75, 0));

        assertThat(LimitUse.getHighest(sum, LimitUse.Kind.SHORT_POSITION).ratio())
                .isEqualTo(0.25);
        assertThat(LimitUse.getHighest(sum, LimitUse.Kind.LONG_POSITION).ratio())
                .isEqualTo(0.15);
    }

    private static AccountExposure createAccount(long position, long workingSellQuantity) {
        return new AccountExposure(
                "MAIN",
                1,
                1,
                1000,
                0,
                10,
                false,
                List.of(new PositionExposure("XYZ", position, 0, workingSellQuantity, 100, 100)),
                Optional.empty());
    }
}
