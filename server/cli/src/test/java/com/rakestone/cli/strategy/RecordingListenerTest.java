package com.rakestone.cli.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import org.junit.jupiter.api.Test;

class RecordingListenerTest {
    private final RecordingListener listener = new RecordingListener((groupId, event) -> {});

    @Test
    void fillOfTheTargetIsNoAnswerToItsCancel() {
        listener.onEvent(1, new Event().reset(EventType.ACKED, 2));
        listener.onEvent(1, new Event().reset(EventType.ACCEPTED, 1));
        listener.onEvent(1, new Event().reset(EventType.FILLED, 1));
        assertThat(listener.findVenueReport(2, 1)).isEmpty();

        listener.onEvent(1, new Event().reset(EventType.CANCEL_REJECTED, 2));

        assertThat(listener.findVenueReport(2, 1).map(report -> report.type)).contains(EventType.CANCEL_REJECTED);
    }
}
