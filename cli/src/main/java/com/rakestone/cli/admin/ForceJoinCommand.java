package com.rakestone.cli.admin;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.Command;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone force-join}. */
@CommandLine.Command(
        name = "force-join",
        description = "Make a recovering replica join without both of its peers. This can lose orders.")
public final class ForceJoinCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(names = "--replica", required = true, paramLabel = "ID", description = "The recovering replica.")
    int replicaId;

    @Option(
            names = "--accept-data-loss",
            description = "Without this option, the command only states what may be lost.")
    boolean isConfirmed;

    ForceJoinCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        int groupId = groupOption.selectGroup(configuration.get()).id();
        CommandOrigin origin = createOrigin(report);
        AdminRequest request = new AdminRequest.ForceJoin(origin, isConfirmed);
        GroupResult result =
                session.client().sendToReplica(groupId, GroupConfiguration.checkReplicaId(replicaId), request, timeout);
        return session.recordAction(
                origin,
                new Command.RecordReplicaAction(Command.ReplicaAction.FORCE_JOIN, replicaId),
                List.of(result),
                report);
    }
}
