package com.rakestone.admin;

import com.rakestone.admin.status.JournalStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.admin.status.SessionStatus;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.transport.Acceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
        acceptor.poll((principal, connection) -> channels.add(new AdminChannel(connection)));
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
            } else if (request != null) {
                channel.send(AdminReply.ofStatus(getStatus()));
            }
        }
    }

    void stopListening() {
        acceptor.close();
        isFrozen = true;
    }

    private ReplicaStatus getStatus() {
        EngineSummary.Counters counters = new EngineSummary.Counters(0, Map.of(Reason.HALTED, 1L), 0, 0, 0, 0);
        EngineSummary engine = new EngineSummary(
                5,
                0,
                20270108,
                EngineSummary.DayState.OPEN,
                0,
                counters,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                AllocationSummary.EMPTY);
        return new ReplicaStatus(
                replicaId,
                role,
                3,
                "",
                new JournalStatus(5, 5, 5, 0),
                Optional.of(engine),
                List.of(new SessionStatus(1, "ALPHA", true, true)),
                List.of(),
                new ReplicationStatus(true, List.of(), List.of()));
    }
}
