package com.rakestone.bench.load;

import com.rakestone.bench.spool.AsyncFileIo;
import com.rakestone.bench.spool.EventWriter;
import com.rakestone.bench.spool.RequestReader;
import com.rakestone.bench.spool.SendSampleWriter;
import com.rakestone.bench.spool.TraceSplitter;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GroupRoute;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.LangUtil;

/**
 * Gets the send loop compiled before time 0 by running it against a {@link WarmUpGateway}, so that the measured cluster
 * sees no request. It uses the same classes and real sockets, since other types would invalidate the compiled code.
 */
final class WarmUp {
    private static final int STRATEGY_ID = 1;
    private static final TrafficOptions TRAFFIC =
            new TrafficOptions(30_000, 1.5, 1, true, false, 0, 0, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, false);
    private static final int SYMBOL_COUNT = 500;
    private static final int REQUESTS_PER_EPOCH = 5_000;

    /** Small, so that the warm-up includes back-pressure. */
    private static final int MAX_PENDING_REQUESTS = 1_024;

    final ControlFile control = ControlFile.createPrivate(STRATEGY_ID);
    private final AsyncFileIo fileIo;

    WarmUp(AsyncFileIo fileIo) {
        this.fileIo = fileIo;
    }

    /** Runs the warm-up in {@code loop}, which also keeps the connections of its strategies alive. */
    void runIn(SendLoop loop) {
        TransportContext gatewayContext = TransportContext.createTcp();
        Credential credential = ClusterSecret.generate(1, gatewayContext.random())
                .deriveCredential(new Principal(Role.STRATEGY, STRATEGY_ID, 1));
        WarmUpGateway gateway = new WarmUpGateway(gatewayContext, credential, REQUESTS_PER_EPOCH);
        try (AgentThread gatewayThread = new AgentThread("warm-up-gateway", gatewayContext.poller(), 0, 1);
                StrategyReplay replay =
                        loop.addStrategy(context -> createReplay(credential, gateway.getAddress(), context))) {
            gatewayThread.start(List.of(gateway), LangUtil::rethrowUnchecked);
            loop.runUntil(replay::isFinished);
        }
        // The send loop allocates nothing, so this is the last collection before the end of the run.
        System.gc();
    }

    private StrategyReplay createReplay(Credential credential, InetSocketAddress address, TransportContext context) {
        ByteArrayOutputStream requestBytes = new ByteArrayOutputStream();
        TraceSummary summary = TraceSplitter.splitTrace(
                Workload.generate(TRAFFIC, 1, SYMBOL_COUNT).trace(), id -> requestBytes);
        Map<String, Integer> venueIds = summary.getVenueNames().stream()
                .collect(Collectors.toMap(
                        venue -> venue, venue -> summary.getVenueNames().indexOf(venue) + 1));
        GroupRoute route =
                new GroupRoute(1, Collections.nCopies(GroupConfiguration.DEFAULT_VOTER_COUNT, address), venueIds);

        control.setStartTimeNs(System.nanoTime());
        return new StrategyReplay(
                ClientOptions.builder(credential, List.of(route))
                        .replayFromStartOfDay()
                        .maxPendingRequests(MAX_PENDING_REQUESTS)
                        .build(),
                new RequestReader(
                        fileIo.readAhead(new ByteArrayInputStream(requestBytes.toByteArray()), 0),
                        STRATEGY_ID,
                        summary.names()),
                new EventWriter(fileIo.writeBehind(OutputStream.nullOutputStream(), 0)),
                new SendSampleWriter(fileIo.writeBehind(OutputStream.nullOutputStream(), 0)),
                control,
                context);
    }
}
