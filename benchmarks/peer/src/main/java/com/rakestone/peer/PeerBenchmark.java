package com.rakestone.peer;

import com.rakestone.peer.aeron.EchoCommand;
import com.rakestone.peer.floor.FloorCommand;
import com.rakestone.peer.orders.OrdersCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exit codes: 0 done, 1 the run failed, 2 bad usage. */
@Command(
        name = "benchmarks/peer/run",
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        subcommands = {EchoCommand.class, OrdersCommand.class, FloorCommand.class},
        description = "Measures a reference system on loopback and prints one line of JSON.")
public final class PeerBenchmark {
    @CommandLine.Option(
            names = "--help",
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean isHelpRequested;

    private PeerBenchmark() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new PeerBenchmark()).setCaseInsensitiveEnumValuesAllowed(true);
    }
}
