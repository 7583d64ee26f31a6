package com.rakestone.cli;

import com.rakestone.cli.node.GatewayCommand;
import com.rakestone.cli.node.NodeLibraries;
import com.rakestone.transport.AddressCachePolicy;
import java.util.List;

/** The entry point of {@code rakestone gateway}, whose class path has no other command. */
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) {
        AddressCachePolicy.shortenCacheTtl();
        // Overlaps with parsing the command line, which takes as long.
        var unused = NodeLibraries.loadAsync();
        System.exit(RootCommand.execute(List.of(GatewayCommand.class), arguments));
    }
}
