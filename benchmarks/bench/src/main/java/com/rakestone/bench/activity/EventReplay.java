package com.rakestone.bench.activity;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.MutableLong;

/** Replays a strategy's events from sequence 1 as an observer, as fast as the gateway sends them. */
public final class EventReplay {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    private EventReplay() {}

    /** Blocks until every event that preceded the logon has arrived. The client throws on a sequence gap or repeat. */
    public static ActivityPeriod replayEvents(
            ClusterConfiguration configuration, int strategyId, Consumer<String> output) {
        ClientOptions options = StrategyClients.buildOptions(configuration, strategyId)
                .observer(true)
                .replayFromStartOfDay()
                .build();
        MutableLong eventCount = new MutableLong();
        long startTimeNs = System.nanoTime();
        try (GatewayClient client = GatewayClient.connect(options, (groupId, event) -> eventCount.increment())) {
            for (long previousCount = 0; !client.awaitReady(PROGRESS_TIMEOUT); previousCount = eventCount.get()) {
                if (eventCount.get() == previousCount) {
                    throw new AdminException(
                            Outcome.UNKNOWN,
                            "the replay of strategy " + strategyId + " stalled after " + previousCount + " events: "
                                    + client.describeStatus());
                }
            }
        }
        ActivityPeriod period = new ActivityPeriod(Activity.REPLAY, startTimeNs, System.nanoTime());
        output.accept("replayed " + eventCount + " events of strategy " + strategyId + " in "
                + TimeUnit.NANOSECONDS.toMillis(period.getDurationNs()) + " ms");
        return period;
    }
}
