package com.rakestone.cli.admin;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone session numbers} and {@code rakestone session set-numbers}. */
final class SessionNumbersCommand {
    private SessionNumbersCommand() {}

    @CommandLine.Command(name = "numbers", description = "Show the next sequence numbers of each FIX session.")
    static final class Show extends AdminCommand {
        Show() {
            super(AdminRole.VIEW);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            ClusterStatus status = session.getStatus();
            Table table =
                    report.addTable("sessions", "group", "session", "venue", "state", "next_outbound", "next_inbound");
            for (GroupStatus group : status.groups()) {
                group.findCurrentEngine().map(EngineSummary::sessions).orElse(List.of()).stream()
                        .filter(journaled -> journaled.nextOutboundNumber() > 0)
                        .forEach(journaled -> table.addRow(
                                group.groupId(),
                                journaled.sessionId(),
                                journaled.venue(),
                                group.getSessionState(journaled.sessionId()),
                                journaled.nextOutboundNumber(),
                                journaled.nextInboundNumber()));
            }
            return status.groups().stream()
                            .allMatch(group -> group.findCurrentEngine().isPresent())
                    ? ExitCodes.DONE
                    : ExitCodes.UNKNOWN_OUTCOME;
        }
    }

    @CommandLine.Command(
            name = "set-numbers",
            description = "Continue a FIX session that cannot log on or recover at the numbers that its venue states.")
    static final class Change extends ChangeCommand {
        @Option(names = "--session", required = true, paramLabel = "ID", description = "The session.")
        int sessionId;

        @Option(names = "--outbound", paramLabel = "N", description = "The next MsgSeqNum that the venue expects.")
        @Nullable
        Integer outboundNumber;

        @Option(
                names = "--inbound",
                paramLabel = "N",
                description = "The next MsgSeqNum to expect from the venue. Reports below it are never booked.")
        @Nullable
        Integer inboundNumber;

        Change() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            if (outboundNumber == null && inboundNumber == null) {
                throw new InvalidInputException("set-numbers needs --outbound, --inbound or both");
            }
            Command command = new Command.SetSequenceNumbers(
                    sessionId, checkNumber("--outbound", outboundNumber), checkNumber("--inbound", inboundNumber));
            SessionConfiguration target = configuration.get().sessions().stream()
                    .filter(configured ->
                            configured.id() == sessionId && configured.fix().isPresent())
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException("--session " + sessionId + " is not a FIX session"));
            return session.executeInGroup(target.group(), createOrigin(report), command)
                    .reportOutcomes(report);
        }

        private static int checkNumber(String option, @Nullable Integer number) {
            if (number != null && number < 1) {
                throw new InvalidInputException(option + " " + number + " is not a sequence number; the first is 1");
            }
            return number == null ? 0 : number;
        }
    }
}
