package com.rakestone.cli.admin;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.AdminRole;
import com.rakestone.config.PositionsFile;
import com.rakestone.protocol.reference.OpeningPosition;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rakestone positions}. */
@CommandLine.Command(
        name = "positions",
        description = "Set opening positions.",
        subcommands = PositionsCommand.Load.class)
public final class PositionsCommand {

    @CommandLine.Command(
            name = "load",
            description = {
                "Replace every position by those of a file. A position that it omits becomes flat.",
                "While the day is open, the file has its opening positions, and its fills stay booked on top of them. After 'day close', the file includes those fills."
            })
    static final class Load extends ChangeCommand {
        @Parameters(paramLabel = "FILE", description = "A positions.csv file.")
        Path file = Path.of("");

        @Option(names = "--partial", description = "Keep the positions that the file omits.")
        boolean isPartial;

        Load() {
            super(AdminRole.RISK);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            List<OpeningPosition> positions = PositionsFile.read(file);
            session.requireRoutes(file, positions.stream().map(OpeningPosition::account));
            CommandOrigin origin = createOrigin(report);
            PositionLoad load = new PositionLoad(session.createRequests(origin));
            boolean isRetry = commandId != null;
            List<GroupResult> results = isPartial
                    ? load.updatePositions(positions, origin, isRetry)
                    : load.replacePositions(positions, origin, isRetry);
            int exitCode = AllocationTables.awaitCut(session, new GroupResults(results), report);
            if (!isPartial) {
                Table table = report.addTable("omitted_positions", "account", "symbol", "old_position");
                load.listOmittedPositions(positions)
                        .forEach(row -> table.addRow(row.account(), row.symbol(), row.position()));
            }
            return exitCode;
        }
    }
}
