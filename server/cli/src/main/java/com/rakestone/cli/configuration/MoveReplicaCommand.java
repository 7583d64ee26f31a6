package com.rakestone.cli.configuration;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.config.Address;
import com.rakestone.config.AdminRole;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone move-replica}. Restarting the peers to change the address would leave the group without a quorum. */
@CommandLine.Command(
        name = "move-replica",
        description = "Give the running gateways a replica's new addresses, from the edited configuration.")
public final class MoveReplicaCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(names = "--replica", required = true, paramLabel = "ID", description = "The replica that moves.")
    int replicaId;

    MoveReplicaCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        GroupConfiguration group = groupOption.selectGroup(configuration.get());
        if (group.isLearner(replicaId)) {
            throw new InvalidInputException(
                    "replica " + replicaId + " is a learner, which needs no command: start it at its new addresses");
        }
        Address address = group.getReplica(replicaId).replicationAddress();
        CommandOrigin origin = createOrigin(report);
        AdminRequest request = new AdminRequest.SetPeerAddress(origin, replicaId, address);
        List<GroupResult> results = IntStream.range(0, group.countMembers())
                .filter(peerId -> peerId != replicaId)
                .mapToObj(peerId -> session.client().sendToReplica(group.id(), peerId, request, timeout))
                .toList();
        if (results.stream().anyMatch(result -> result.outcome() == Outcome.DONE)) {
            new Announcements(session, report).announceMove(group.id(), replicaId);
        }
        return session.recordAction(
                origin,
                new Command.RecordReplicaAction(Command.ReplicaAction.MOVE_REPLICA, replicaId),
                results,
                report);
    }
}
