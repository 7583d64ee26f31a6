package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalsAroundResetTest {
    /** The venue has confirmed slot 2, and its refusals have since taken its numbers above those of that connection. */
    @ParameterizedTest
    @CsvSource({"2, 2 LOGON", "3, 4 LOGON"})
    void expectedNumberIdentifiesTheNumbering(long expectedNumber, String expectedLogon) {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS), Versions.V4);
        SequencedLink link = new SequencedLink(fixture);
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        link.logOn();
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGOUT, 0);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON");

        link.nextInboundNumber = 40;
        link.receive(InboundType.LOGOUT, expectedNumber);
        link.connect();

        assertThat(link.takeMessages()).containsExactly(expectedLogon);
        assertThat(link.queue.getNextInboundNumber()).isEqualTo(expectedNumber == 2 ? 1 : 3);
    }
}
