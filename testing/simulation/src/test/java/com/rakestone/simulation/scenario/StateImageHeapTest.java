package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.StateImage;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ObserverNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.supervisor.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StateImageHeapTest extends ClusterScenario implements ClusterListener {
    private static final int IMAGE_COUNT = 60;
    private static final int ACCOUNT_COUNT = 20;
    private static final int SYMBOL_COUNT = 1500;
    private static final long MAX_IMAGE_HEAP_BYTES = 16 << 20;

    private final Set<Node> startedObservers = new HashSet<>();
    private final Map<Node, Integer> positionCountsByObserver = new HashMap<>();

    /** {@link #simultaneousImagesFitASmallHeap} runs it. */
    public static void main(String[] arguments) {
        StateImageHeapTest test = new StateImageHeapTest();
        test.startClusterWithPositions();
        test.receiveImages();
    }

    /** The frames of all images total 108 MB. The heap also holds three gateways and the clients. */
    @Test
    @Tag("slow")
    void simultaneousImagesFitASmallHeap() throws IOException, InterruptedException {
        // The smallest heap that G1 needs varies by several MiB with the CPU load, so a compacting collector runs it.
        List<String> jvmOptions = List.of("-XX:-UseG1GC", "-XX:+UseSerialGC", "-Xmn4m", "-Xmx90m");
        List<String> command = JavaCommand.build(jvmOptions, StateImageHeapTest.class.getName(), List.of());
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> outputLines =
                process.inputReader(StandardCharsets.UTF_8).lines().toList();

        assertThat(process.waitFor()).as("%s", outputLines).isZero();
    }

    /** An observer stops reading at its first frame, so that every image is in progress at once. */
    @Override
    public void onFrameSent(WireFrame frame) {
        if (frame.hasType(WireFrame.Schema.STRATEGY, ImagePositionDecoder.TEMPLATE_ID)
                && startedObservers.add(frame.destination())) {
            frame.destination().setPaused(true);
        }
    }

    @Override
    public void onStateImage(ObserverNode observer, int groupId, StateImage image) {
        positionCountsByObserver.put(observer, image.positions().size());
    }

    private void startClusterWithPositions() {
        List<String> accounts = IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> "ACCOUNT" + index)
                .toList();
        List<SymbolDefinition> symbols = IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new SymbolDefinition(
                        "SYM" + index, ClusterOptions.REFERENCE_PRICE, ClusterOptions.TICK_SIZE, 1, 500))
                .toList();
        options.builder.strategies(IntStream.rangeClosed(1, IMAGE_COUNT)
                .mapToObj(id -> new StrategyConfiguration(id, accounts))
                .toList());
        options.bufferScale = 16;
        startUncheckedCluster();
        executeCommand(new Command.ApplySymbols(symbols));
        // One file for all accounts would leave about 17 MB of staging tables in the heap.
        for (String account : accounts) {
            executeCommand(new Command.LoadPositions(symbols.stream()
                    .map(symbol -> new OpeningPosition(account, symbol.symbol(), 1))
                    .toList()));
        }
    }

    private void receiveImages() {
        long initialHeapBytes = measureLiveHeapBytes();
        cluster.addListener(this);
        List<ObserverNode> observers = IntStream.rangeClosed(1, IMAGE_COUNT)
                .mapToObj(cluster::addObserver)
                .toList();
        cluster.runUntil(() -> startedObservers.size() == IMAGE_COUNT);
        assertThat(measureLiveHeapBytes() - initialHeapBytes).isLessThan(MAX_IMAGE_HEAP_BYTES);
        for (ObserverNode observer : observers) {
            observer.setPaused(false);
            cluster.runUntil(() -> positionCountsByObserver.containsKey(observer));
            observer.kill();
        }
        assertThat(positionCountsByObserver.values()).containsOnly(ACCOUNT_COUNT * SYMBOL_COUNT);
        assertThat(group.findPrimary()).contains(primary);
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
