package com.rakestone.cli.node;

import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone cluster}. */
@Command(
        name = "cluster",
        description = "Run all gateways and venues on this host.",
        subcommands = {ClusterStartCommand.class, ClusterCommand.Stop.class})
public final class ClusterCommand {

    @Command(name = "stop", description = "Stop every process, and keep the data.")
    static final class Stop extends ReportingCommand {
        @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The cluster's directory.")
        Path directory = Path.of("");

        @Override
        protected int buildReport(Report report) {
            LocalCluster cluster = LocalCluster.open(directory);
            report.addValue(
                    "stopped_processes",
                    cluster.getNodes().stream().filter(LocalNode::isRunning).count());
            cluster.stop();
            return ExitCodes.DONE;
        }
    }
}
