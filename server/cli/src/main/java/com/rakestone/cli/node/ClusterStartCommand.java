package com.rakestone.cli.node;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.config.KeyDirectory;
import com.rakestone.supervisor.ClusterDirectory;
import com.rakestone.supervisor.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone cluster start}. */
@Command(
        name = "start",
        description = "Create a cluster, or resume the one in the directory, and return when it is trading.")
final class ClusterStartCommand extends ReportingCommand {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Holds the configuration, keys, data and logs.")
    Path directory = Path.of("");

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "The timeout of the start (default: 120).")
    Duration timeout = Duration.ofMinutes(2);

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An additional JVM option for every node.")
    List<String> jvmOptions = new ArrayList<>();

    @ArgGroup(exclusive = false, heading = "Options for a new cluster:%n")
    @Nullable
    NewClusterOptions newCluster;

    @Override
    protected int buildReport(Report report) {
        LocalCluster cluster = openOrCreateCluster();
        cluster.getNodes().forEach(node -> node.addJvmOptions(jvmOptions));
        Set<Integer> addedGroupIds = new KeyDirectory(cluster.getConfiguration()).loadAddedGroupIds();
        // A halt or a closed day survives a restart, and only a running cluster can end it.
        ClusterStatus status = cluster.startDetached(current -> current.isEveryNodeUp(addedGroupIds), timeout);
        report.addValue("state", status.state());
        report.addValue("reasons", status.reasons());
        report.addValue("config", cluster.getConfigurationFile().toString());
        report.addValue(
                "page",
                cluster.getConfiguration()
                        .getPageUrl(cluster.getConfiguration().groups().get(0).id(), 0));
        Table nodes = report.addTable("nodes", "node", "pid", "log");
        cluster.getNodes()
                .forEach(node -> nodes.addRow(
                        node.getName(),
                        node.findProcess().map(ProcessHandle::pid),
                        node.getLogFile().toString()));
        return ExitCodes.DONE;
    }

    private LocalCluster openOrCreateCluster() {
        if (Files.notExists(ClusterDirectory.getConfigurationFile(directory))) {
            return (newCluster == null ? new NewClusterOptions() : newCluster).createCluster(directory);
        }
        if (newCluster != null) {
            getErrorOutput()
                    .println("rakestone: " + directory
                            + " holds a cluster, so the options for a new cluster are ignored");
        }
        return LocalCluster.open(directory);
    }
}
