package com.rakestone.cli.replica;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.cli.admin.GroupResults;
import com.rakestone.config.AdminRole;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone transfer-primary}. */
@CommandLine.Command(name = "transfer-primary", description = "Make a standby the primary.")
public final class TransferPrimaryCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(
            names = "--to",
            paramLabel = "REPLICA",
            description = "The new primary. By default, the standby that is furthest ahead.")
    @Nullable
    Integer targetReplicaId;

    TransferPrimaryCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        int groupId = groupOption.selectGroup(configuration.get()).id();
        int replicaId = targetReplicaId == null
                ? selectStandby(session.getStatus(), groupId)
                : configuration.get().getGroup(groupId).checkReplicaId(targetReplicaId);
        report.addValue("target_replica", replicaId);
        AdminRequest request = new AdminRequest.TransferPrimary(createOrigin(report), replicaId);
        GroupResult result = session.client()
                .sendToPrimaries(Map.of(groupId, request), timeout)
                .get(0);
        return new GroupResults(List.of(withoutOwnRetry(result))).reportOutcomes(report);
    }

    private static int selectStandby(ClusterStatus status, int groupId) {
        return status.groups().stream()
                .filter(group -> group.groupId() == groupId)
                .flatMap(group -> group.findMostCurrentStandby().stream())
                .findFirst()
                .orElseThrow(() -> new AdminException(
                        Outcome.UNKNOWN,
                        "no standby of group " + groupId + " is reachable: " + String.join("; ", status.reasons())))
                .replicaId();
    }
}
