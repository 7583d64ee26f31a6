package com.rakestone.cli;

import com.rakestone.config.Durability;
import com.rakestone.config.Layout;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of every command that creates a local cluster. */
public abstract class CommonClusterOptions {
    @Option(names = "--layout", paramLabel = "LAYOUT", description = "shared (default), per-venue or per-account.")
    protected Layout layout = Layout.SHARED;

    @Option(names = "--groups", paramLabel = "N", description = "The groups of the per-account layout (default: 2).")
    protected int groupCount;

    @Option(names = "--durability", paramLabel = "MODE", description = "disk (default) or memory.")
    protected Durability durability = Durability.DISK;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A configuration key, such as gateway.spin=off.")
    protected List<String> settings = new ArrayList<>();

    @Option(names = "--set-venue", paramLabel = "KEY=VALUE", description = "A simulator switch of every venue.")
    protected List<String> venueSettings = new ArrayList<>();
}
