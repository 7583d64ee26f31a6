package com.rakestone.cli.admin;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import java.security.SecureRandom;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** An admin command that changes the cluster, and is recorded with its author and reason. */
public abstract class ChangeCommand extends AdminCommand {
    @Option(names = "--author", paramLabel = "NAME", description = "Who makes the change. By default, the login name.")
    String author = System.getProperty("user.name");

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why the change is made.")
    String reason = "";

    @Option(
            names = "--command-id",
            paramLabel = "ID",
            description = "The ID of an earlier attempt whose outcome is unknown, so that the change applies once.")
    @Nullable
    protected Long commandId;

    protected ChangeCommand(AdminRole requiredRole) {
        super(requiredRole);
    }

    @Override
    final Optional<Long> findRetriedCommandId() {
        return Optional.ofNullable(commandId);
    }

    /** Returns the origin of the change, and adds its command ID to {@code report}. */
    protected final CommandOrigin createOrigin(Report report) {
        CommandOrigin origin = commandId == null ? generateOrigin() : new CommandOrigin(commandId, author, reason);
        report.addValue("command_id", origin.commandId());
        return origin;
    }

    protected final CommandOrigin generateOrigin() {
        return CommandOrigin.generate(new SecureRandom(), author, reason);
    }

    /** Executes {@code command} in the groups that serve {@code target}, and returns the exit code. */
    protected final int executeAndReport(AdminSession session, HaltTarget target, Command command, Report report) {
        return session.execute(target, createOrigin(report), command).reportOutcomes(report);
    }

    /** For a request that the client repeats until it has taken effect. Those repeats are no retry to a user. */
    protected final GroupResult withoutOwnRetry(GroupResult result) {
        return new GroupResult(
                result.groupId(),
                result.outcome(),
                result.message(),
                result.journalIndex(),
                0,
                result.isRetry() && commandId != null,
                result.data());
    }
}
