package com.rakestone.cli.node;

import ch.qos.logback.classic.LoggerContext;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ErrorReporter;
import com.rakestone.cli.ExitCodes;
import com.rakestone.config.Address;
import com.rakestone.config.NodeTuning;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.warmup.WarmUp;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until it fails or the JVM gets SIGTERM or SIGINT. */
abstract class NodeCommand extends BaseCommand {
    /** A started node. {@code awaitTermination} throws if the node fails. */
    record RunningNode(Runnable awaitCatchUp, BooleanSupplier isUnderLoad, Runnable awaitTermination, Runnable close) {}

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    /**
     * The first orders then run on compiled code. Off by default because it delays a restarted replica's recovery by the
     * whole warm-up; turn it on when no group is waiting for the node, as at a first start. See journal/restart-time.md.
     */
    @Option(
            names = "--warm-up-first",
            description = "Finish the JIT warm-up before starting. By default it runs once the node has rejoined.")
    boolean isWarmUpFirst;

    private volatile boolean isStateLoaded;

    /** Ends the engine's warm-up. Two threads that run the same profiled code contend for its counters. */
    final void onStateLoaded() {
        isStateLoaded = true;
    }

    /** Returns an address of the node, which identifies its host. */
    abstract Address getNodeAddress();

    abstract RunningNode startNode();

    /** Returns whether a start replays a journal through the engine. */
    boolean hasStateMachine() {
        return false;
    }

    @Override
    public final Integer call() {
        try {
            return runNode();
        } catch (UncheckedIOException | StorageException failure) {
            // A port, host name, lock or disk can be available at the next start, and systemd never retries BAD_INPUT.
            ErrorReporter.reportFailure(failure, getErrorOutput());
            return ExitCodes.REFUSED;
        }
    }

    private int runNode() {
        NodeLibraries.loadAsync().join();
        Duration warmUpDuration =
                NodeTuning.of(configuration.get(), getNodeAddress()).getWarmUpDuration();
        if (isWarmUpFirst) {
            startWarmUp(warmUpDuration, () -> false).join();
            // The order path allocates nothing, so an empty young generation then postpones the next pause.
            System.gc();
        } else if (!warmUpDuration.isZero() && hasStateMachine()) {
            // Compiles the engine while the snapshot is loaded or copied. See journal/catch-up.md.
            var unused = logFailure(WarmUp.startReplay(getVenueProtocols(), () -> isStateLoaded));
        }
        RunningNode node = startNode();
        if (!isWarmUpFirst) {
            // The full warm-up and its compilations would slow the replay. See journal/restart-time.md.
            var unused = CompletableFuture.runAsync(node.awaitCatchUp())
                    .thenCompose(caughtUp -> startWarmUp(warmUpDuration, node.isUnderLoad()));
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeNode(node), "shutdown"));
        try {
            node.awaitTermination().run();
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(NodeCommand.class).error("The node failed and stops", failure);
            flushLog();
            // The state may be half-updated, so the orderly shutdown must not run.
            Runtime.getRuntime().halt(ExitCodes.REFUSED);
        }
        return ExitCodes.DONE;
    }

    CompletableFuture<@Nullable Void> startWarmUp(Duration duration, BooleanSupplier isSuspended) {
        boolean hasFixClients = hasStateMachine()
                && configuration.get().strategies().stream()
                        .anyMatch(strategy -> strategy.fix().isPresent());
        return logFailure(WarmUp.start(
                duration, configuration.get().deriveLayout(), getVenueProtocols(), hasFixClients, isSuspended));
    }

    private Set<VenueProtocolName> getVenueProtocols() {
        return configuration.get().venues().stream()
                .map(VenueConfiguration::protocol)
                .collect(Collectors.toSet());
    }

    private static CompletableFuture<@Nullable Void> logFailure(CompletableFuture<Void> warmUp) {
        return warmUp.handleAsync((result, failure) -> {
            if (failure != null) {
                LoggerFactory.getLogger(NodeCommand.class)
                        .warn("The warm-up failed, so the first orders will be slow", failure);
            }
            return null;
        });
    }

    private static void closeNode(RunningNode node) {
        try {
            node.close().run();
        } finally {
            flushLog();
        }
    }

    private static void flushLog() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }
}
