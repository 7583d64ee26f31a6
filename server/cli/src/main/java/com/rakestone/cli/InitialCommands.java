package com.rakestone.cli;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitTable;

/** Checks the size of the commands with which a new group journals its configuration. */
public final class InitialCommands {
    private InitialCommands() {}

    /** Throws {@link InvalidInputException} if a group's topology or limits do not fit one command. */
    public static void validateCommands(ClusterConfiguration configuration, LimitTable limits) {
        for (GroupConfiguration group : configuration.groups()) {
            GroupCommands commands = new GroupCommands(configuration, group.id());
            Topology topology = commands.buildTopology();
            long permissionCount = topology.strategies().stream()
                    .mapToLong(strategy -> strategy.accounts().size())
                    .sum();
            validateCommand(
                    new Command.ApplyTopology(topology),
                    "group %d has %d routes and %d permissions, one for each of the 'accounts' of its %d strategies"
                            .formatted(
                                    group.id(),
                                    topology.routes().size(),
                                    permissionCount,
                                    topology.strategies().size()));
            validateCommand(
                    new Command.ApplyLimits(commands.selectLimits(limits), false), "the limits of group " + group.id());
        }
    }

    private static void validateCommand(Command command, String description) {
        try {
            CommandEncoder.encodeFrames(1, "", "", command);
        } catch (IllegalArgumentException cause) {
            throw new InvalidInputException(description + ": " + cause.getMessage());
        }
    }
}
