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
import com.rakestone.config.InvalidInputException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone change-voters}. */
@CommandLine.Command(name = "change-voters", description = "Give replicas 3 and 4 a vote, or take it from them.")
public final class ChangeVotersCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(names = "--count", required = true, paramLabel = "3|5", description = "The number of voters.")
    int voterCount;

    ChangeVotersCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        GroupConfiguration group = groupOption.selectGroup(configuration.get());
        if (voterCount != GroupConfiguration.DEFAULT_VOTER_COUNT
                && voterCount != group.replicas().size()) {
            throw new InvalidInputException(
                    "--count %d must be 3, or 5 with five [[groups.replicas]]; group %d lists %d"
                            .formatted(voterCount, group.id(), group.replicas().size()));
        }
        AdminRequest request = new AdminRequest.ChangeVoters(createOrigin(report), voterCount);
        GroupResult result = session.client()
                .sendToPrimaries(Map.of(group.id(), request), timeout)
                .get(0);
        return new GroupResults(List.of(withoutOwnRetry(result))).reportOutcomes(report);
    }
}
