package com.rakestone.gateway;

import com.rakestone.transport.IntervalTimer;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Keeps its thread spinning while orders may arrive, by reporting work at intervals. After an idle period the kernel
 * takes up to 100 ms to give each woken thread a core of its own. See journal/thread-layout.md.
 */
final class SpinKeepaliveAgent implements Agent {
    private final BooleanSupplier areOrdersExpected;
    private final NanoClock clock;
    private final IntervalTimer timer;

    SpinKeepaliveAgent(BooleanSupplier areOrdersExpected, NanoClock clock, Duration spinDuration) {
        this.areOrdersExpected = areOrdersExpected;
        this.clock = clock;
        timer = new IntervalTimer(spinDuration.toNanos() / 2, clock.nanoTime());
    }

    @Override
    public int doWork() {
        return timer.pollTick(clock.nanoTime()) && areOrdersExpected.getAsBoolean() ? 1 : 0;
    }

    @Override
    public String roleName() {
        return "spin-keepalive";
    }
}
