package com.rakestone.admin;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.StatusBuilder;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ResultData;
import com.rakestone.transport.Acceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** An admin port that reports a given role and applies every command. */
final class FakeReplica {
    final List<AdminRequest.Execute> receivedCommands = new ArrayList<>();
    ReplicaStatus.Role role = ReplicaStatus.Role.STANDBY;
    boolean isFrozen;
    Function<Command, ResultData> answerFactory = command -> new ResultData.LimitRows(List.of());
    Runnable beforeReply = () -> {};

    private final List<AdminChannel> channels = new ArrayList<>();
    private final int replicaId;
    private final Acceptor acceptor;

    FakeReplica(int replicaId, Acceptor acceptor) {
        this.replicaId = replicaId;
        this.acceptor = acceptor;
    }

    void poll() {
        if (isFrozen) {
            return;
        }
        acceptor.poll(
                (principal, connection) -> channels.add(new AdminChannel(connection, AdminChannel.MAX_REQUEST_LENGTH)));
        for (AdminChannel channel : channels) {
            AdminRequest request = channel.poll(AdminRequest.class);
            if (request instanceof AdminRequest.Execute execute) {
                receivedCommands.add(execute);
                beforeReply.run();
                if (!isFrozen) {
                    channel.send(AdminReply.ofResult(new CommandResult(
                            execute.origin().commandId(),
                            77,
                            CommandResult.Status.APPLIED,
                            "",
                            0,
                            false,
                            answerFactory.apply(execute.command()))));
                }
            } else if (request instanceof AdminRequest.ChangeVoters) {
                channel.send(AdminReply.ofUnknownOutcome("replica 3 is not connected"));
            } else if (request != null) {
                channel.send(AdminReply.ofStatus(new StatusBuilder(replicaId, role).build()));
            }
        }
    }

    void stopListening() {
        acceptor.close();
        isFrozen = true;
    }
}
