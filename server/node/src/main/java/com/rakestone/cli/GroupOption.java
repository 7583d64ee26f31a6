package com.rakestone.cli;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --group} option of a command that acts on one group. */
public final class GroupOption {
    @Option(names = "--group", paramLabel = "ID", description = "The group. Optional if the cluster has only one.")
    @Nullable
    Integer groupId;

    public Optional<Integer> findGroupId() {
        return Optional.ofNullable(groupId);
    }

    public GroupConfiguration selectGroup(ClusterConfiguration configuration) {
        List<GroupConfiguration> groups = selectGroups(configuration);
        if (groups.size() > 1) {
            throw new InvalidInputException(
                    "--group is required, because the cluster has " + groups.size() + " groups");
        }
        return groups.get(0);
    }

    /** Returns the named group, or every group if the option is absent. */
    public List<GroupConfiguration> selectGroups(ClusterConfiguration configuration) {
        return groupId == null ? configuration.groups() : List.of(configuration.getGroup(groupId));
    }
}
