package com.rakestone.cli.bench;

import com.rakestone.bench.BenchOptions;
import com.rakestone.bench.RunOptions;
import com.rakestone.bench.cluster.ClusterOptions;
import com.rakestone.bench.cluster.SessionOptions;
import com.rakestone.bench.cluster.StrategyProtocol;
import com.rakestone.bench.fault.FaultSchedule;
import com.rakestone.cli.CommonClusterOptions;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.GatewaySettings;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.gateway.state.HeapBudget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the cluster of {@code bench} and {@code demo}. */
final class LocalClusterOptions extends CommonClusterOptions {
    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "The sessions of all venues, which are divided by the venues' rates.")
    int sessionCount;

    @Option(
            names = "--session-throttle",
            paramLabel = "N",
            description = "Each session's requests per second. The venues reject the excess (default: no limit).")
    int sessionThrottle;

    @Option(
            names = "--strategy-protocol",
            paramLabel = "PROTOCOL",
            description = "native (default), or fix for QuickFIX/J initiators.")
    StrategyProtocol strategyProtocol = StrategyProtocol.NATIVE;

    @Option(names = "--gateway-jvm-option", paramLabel = "OPTION", description = "A JVM option of the gateways.")
    List<String> gatewayJvmOptions = new ArrayList<>();

    @Option(names = "--venue-jvm-option", paramLabel = "OPTION", description = "A JVM option of the venues.")
    List<String> venueJvmOptions = new ArrayList<>();

    @Option(
            names = "--strategy-affinity",
            paramLabel = "MODE",
            description =
                    "Whether strategy processes are restricted to under half of the CPUs: auto (default), on or off.")
    GatewaySettings.Toggle strategyAffinity = GatewaySettings.Toggle.AUTO;

    @Option(
            names = "--node-affinity",
            paramLabel = "MODE",
            description =
                    "Whether the order path and the venues get their own CPUs, on a host with at least 30: on, off,"
                            + " or auto (default), which is on from 100000 requests/s.")
    GatewaySettings.Toggle nodeAffinity = GatewaySettings.Toggle.AUTO;

    @Option(
            names = "--data-dir",
            paramLabel = "DIRECTORY",
            description = "Where the cluster keeps its temporary data (default: the output directory).")
    @Nullable
    Path dataDirectory;

    /** Call it before the command line is parsed. */
    LocalClusterOptions setDefaultProtocol(VenueProtocolName protocol) {
        venueProtocol = protocol;
        return this;
    }

    /** Call it after the command line is parsed. */
    void setDefaultFixAcceptor(FixAcceptorName acceptor) {
        if (fixAcceptor == null && venueProtocol == VenueProtocolName.FIX) {
            fixAcceptor = acceptor;
        }
    }

    BenchOptions createBenchOptions(
            RunOptions run, Function<ClusterConfiguration, FaultSchedule> scheduleFactory, List<Duration> replayTimes) {
        return new BenchOptions(
                run,
                new ClusterOptions(
                        layout,
                        groupCount,
                        voterCount,
                        learnerCount,
                        durability,
                        listOverrides(),
                        listVenueOverrides(),
                        createVenueProtocolOptions(),
                        strategyProtocol,
                        new SessionOptions(sessionCount, sessionThrottle),
                        gatewayJvmOptions,
                        venueJvmOptions),
                strategyAffinity,
                nodeAffinity,
                Objects.requireNonNullElseGet(dataDirectory, run::getWorkDirectory),
                scheduleFactory,
                replayTimes,
                HeapBudget::computeRequiredBytes);
    }
}
