package com.rakestone.cli.replica;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.cli.admin.GroupResults;
import com.rakestone.config.AdminRole;
import com.rakestone.config.GroupConfiguration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone prepare-reboot}. */
@CommandLine.Command(
        name = "prepare-reboot",
        description = "Let a replica rejoin after a reboot while one peer is down.")
public final class PrepareRebootCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(
            names = "--replica",
            required = true,
            paramLabel = "ID",
            description = "The replica whose host will reboot.")
    int replicaId;

    PrepareRebootCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        GroupConfiguration group = groupOption.selectGroup(configuration.get());
        GroupResult result = session.client()
                .sendToReplica(
                        group.id(),
                        group.checkReplicaId(replicaId),
                        new AdminRequest.PrepareReboot(createOrigin(report)),
                        timeout);
        return new GroupResults(List.of(result)).reportOutcomes(report);
    }
}
