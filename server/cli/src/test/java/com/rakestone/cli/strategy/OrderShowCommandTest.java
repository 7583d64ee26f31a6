package com.rakestone.cli.strategy;

import com.rakestone.gateway.lookup.OrderEventSearch;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderShowCommandTest {
    @ParameterizedTest
    @CsvSource({"CORRECTION, 7", "PREVIOUS_DAY, -7"})
    void onlyACorrectedFillWithANegatedIdBelongsToTheOrder(Reason reason, long expectedId) {
        assertThat(OrderEventSearch.getRequestId(new Event().reset(EventType.FILLED, -7, reason)))
                .isEqualTo(expectedId);
    }
}
