package com.rakestone.cli;

import com.rakestone.cli.node.GatewayCommand;
import com.rakestone.cli.node.NodeLibraries;
import com.rakestone.transport.AddressCachePolicy;
import com.rakestone.warmup.SnapshotWarmUp;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The entry point of {@code rakestone gateway}, whose class path has no other command. */
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) {
        AddressCachePolicy.shortenCacheTtl();
        // Overlaps with parsing the command line, which takes as long.
        var unused = NodeLibraries.loadAsync();
        var unusedWarmUp = CompletableFuture.runAsync(SnapshotWarmUp::loadSnapshots);
        System.exit(RootCommand.execute(List.of(GatewayCommand.class), arguments));
    }
}
