package com.rakestone.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.bench.spool.AsyncFileIo;
import com.rakestone.transport.Poller;
import com.rakestone.transport.TransportContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void sendLoopGetsEveryRequestAnsweredThroughFailoversAndBackPressure() {
        TransportContext context = TransportContext.createTcp();
        try (AsyncFileIo fileIo = new AsyncFileIo();
                Poller poller = context.poller()) {
            WarmUp warmUp = new WarmUp(fileIo);

            warmUp.runIn(new SendLoop(context, false));

            assertThat(warmUp.control.sumCounter(Counter.SENT))
                    .isGreaterThan(40_000)
                    .isEqualTo(warmUp.control.sumCounter(Counter.ANSWERED));
        }
    }
}
