package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ShedRunEntryEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ShedDenialEventsTest {
    @Test
    @ExpectedToFail(
            value = "only the last ID of a shed run has a sequenced denial",
            withExceptions = AssertionError.class)
    void everyShedOrderHasASequencedDenial() {
        EngineFixture fixture = new EngineFixture();
        ShedRunEntryEncoder run = new ShedRunEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[ShedRunEntryEncoder.BLOCK_LENGTH]), 0)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1))
                .firstClientOrderId(1)
                .clientOrderId(3)
                .endsWithOrder((short) 1);

        assertThat(fixture.applyEntry(run))
                .extracting(event -> event.clientOrderId)
                .containsExactly(1L, 2L, 3L);
    }
}
