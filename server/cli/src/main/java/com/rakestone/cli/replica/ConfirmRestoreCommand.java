package com.rakestone.cli.replica;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.cli.GroupOption;
import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.cli.admin.GroupResults;
import com.rakestone.config.AdminRole;
import com.rakestone.config.KeyDirectory;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.TradingDays;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** {@code rakestone confirm-restore}. */
@CommandLine.Command(
        name = "confirm-restore",
        description = "Let restored groups trade. First repeat the lost changes that 'status' lists.")
public final class ConfirmRestoreCommand extends ChangeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @CommandLine.Option(
            names = "--confirm-account",
            paramLabel = "NAME",
            description = "A moved account that a refusal names, and whose state you have checked; repeatable.")
    Set<String> confirmedAccounts = new HashSet<>();

    @CommandLine.Option(
            names = "--date",
            required = true,
            paramLabel = "YYYY-MM-DD",
            description = "The trading day that was opened last before the loss, or since.")
    LocalDate date = LocalDate.EPOCH;

    @CommandLine.Option(
            names = "--commands-repeated",
            description = "Confirm that you have repeated every halt, kill and limit change since the backup.")
    boolean hasRepeatedCommands;

    ConfirmRestoreCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        Map<Integer, Command> commands = new TreeMap<>();
        listGroupIds(session)
                .forEach(groupId -> commands.put(groupId, new Command.ConfirmRestore(TradingDays.fromDate(date))));
        if (commands.isEmpty()) {
            throw new AdminException(Outcome.REFUSED, "every group is running, and none has an unconfirmed restore");
        }
        GroupComparison groups = new GroupComparison(session.createRequests(generateOrigin())
                .withRemovedSessions(new KeyDirectory(session.configuration()).loadRemovedSessionIds()));
        groups.requireConfirmableRestore(confirmedAccounts);
        if (!hasRepeatedCommands) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "the restore has lost every halt, kill and limit change since its backup, and trading would resume"
                            + " without them; repeat them, check 'status' and 'limits show', and add"
                            + " --commands-repeated; nothing was changed");
        }
        groups.repeatLostTransfers();
        groups.discardDoubtfulTransfers(confirmedAccounts);
        CommandOrigin origin = createOrigin(report);
        List<GroupResult> results = session.createRequests(origin).executeCommands(commands, origin);
        int exitCode = new GroupResults(results).reportOutcomes(report);
        // A group without an answer may have applied the confirmation.
        results.stream()
                .filter(result -> result.outcome() != Outcome.REFUSED)
                .forEach(result -> groups.recordRestore(result.groupId()));
        return exitCode;
    }

    /** A group without a known state may be a restored one. */
    private List<Integer> listGroupIds(AdminSession session) {
        if (groupOption.findGroupId().isPresent()) {
            return List.of(groupOption.selectGroup(session.configuration()).id());
        }
        return session.client().getStatus(AdminSession.STATUS_TIMEOUT).groups().stream()
                .filter(group -> group.findCurrentEngine()
                        .map(ConfirmRestoreCommand::isUnconfirmed)
                        .orElse(true))
                .map(GroupStatus::groupId)
                .toList();
    }

    private static boolean isUnconfirmed(EngineSummary engine) {
        return engine.alarms().stream().anyMatch(Alarm::isUnconfirmedRestore);
    }
}
