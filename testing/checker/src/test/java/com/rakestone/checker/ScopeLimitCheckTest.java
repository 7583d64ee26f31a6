package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.toPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.ScopeLimitChange;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promise 3: the limits of a strategy and of the firm. */
class ScopeLimitCheckTest {
    private final HistoryRecorder history = new HistoryRecorder();

    /** Each order is for 100, and the top of the band is 30. */
    @ParameterizedTest
    @CsvSource({
        "1,MAX_ORDERS_PER_SECOND,STRATEGY_LIMIT",
        "1,MAX_IDENTICAL_ORDERS,STRATEGY_LIMIT",
        "0,MAX_ORDERS_PER_SECOND,FIRM_LIMIT",
        "0,MAX_OPEN_NOTIONAL,FIRM_LIMIT"
    })
    void thirdAckExceedsALimitOfTwoOrders(int strategyId, ScopeLimitType type, Check expectedCheck) {
        long limit = type == ScopeLimitType.MAX_OPEN_NOTIONAL ? toPrice(6000) : 2;
        history.metadata.scopeLimitChanges(List.of(new ScopeLimitChange(1, 0, strategyId, Map.of(type, limit))));
        history.completeRequest(history.sendNew(1));
        history.completeRequest(history.sendNew(2));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(3));
        assertThat(history.getFailedChecks()).containsExactly(expectedCheck);
    }

    @Test
    void ledgersShowAnExcessOverTheOpenNotionalOfTheFirm() {
        AccountLimits firm = new AccountLimits(LimitChange.FIRM, Map.of(LimitType.MAX_OPEN_NOTIONAL, toPrice(6000)));
        history.metadata.limitChanges(List.of(new LimitChange(0, 0, 0, new LimitTable(List.of(firm), List.of()))));
        history.completeRequest(history.sendNew(1));
        history.completeRequest(history.sendNew(2));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(3));
        assertThat(history.getFailedChecks()).containsExactly(Check.FIRM_LIMIT);
    }

    @Test
    void ackAfterTooManyDenialsNeedsAResume() {
        Map<ScopeLimitType, Long> limits = Map.of(ScopeLimitType.MAX_DENIALS_PER_SECOND, 1L);
        ScopeLimitChange first = new ScopeLimitChange(1, 0, 1, limits);
        history.receiveDenial(history.sendNew(1), Reason.POSITION_LIMIT);
        history.receiveDenial(history.sendNew(2), Reason.POSITION_LIMIT);
        history.completeRequest(history.sendNew(3));
        history.metadata.scopeLimitChanges(List.of(first));
        assertThat(history.getFailedChecks()).containsExactly(Check.STRATEGY_LIMIT);

        long resumeIndex = history.events.get(2).event.journalIndex;
        history.metadata.scopeLimitChanges(List.of(first, new ScopeLimitChange(1, resumeIndex, 1, limits)));
        assertThat(history.checkHistory().violations()).isEmpty();
    }
}
