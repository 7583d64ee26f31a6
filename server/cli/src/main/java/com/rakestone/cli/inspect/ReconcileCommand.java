package com.rakestone.cli.inspect;

import com.rakestone.audit.reconcile.Break;
import com.rakestone.audit.reconcile.ExecutionStatement;
import com.rakestone.audit.reconcile.LedgerFile;
import com.rakestone.audit.reconcile.Reconciliation;
import com.rakestone.audit.reconcile.SessionSummary;
import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Routes;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.gateway.adapters.ouch.ClientOrderIds;
import com.rakestone.protocol.TradingDays;
import com.rakestone.venue.ledger.LedgerReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone reconcile}. */
@Command(
        name = "reconcile",
        description =
                "Compare the journal with each venue's ledger, FIX log or executions. Exits with 1 if there is a break.")
public final class ReconcileCommand extends ReplayCommand {

    @Option(
            names = "--ledger",
            paramLabel = "FILE",
            description = "A venue's ledger; repeatable (default: those in the configuration).")
    List<Path> ledgerPaths = new ArrayList<>();

    @Option(
            names = "--venue",
            paramLabel = "NAME",
            split = ",",
            description = "Compare only these venues (default: every venue of the journal).")
    List<String> venueNames = new ArrayList<>();

    @Option(
            names = "--settle",
            paramLabel = "SECONDS",
            description = "How long a report may take to reach the journal while trading (default: 1).")
    Duration settleTime = Duration.ofSeconds(1);

    @Option(
            names = "--write-missing",
            paramLabel = "FILE",
            description = "Write the executions that the journal lacks to this new file, for 'executions import'.")
    @Nullable
    Path missingFile;

    @Mixin
    final StatementOptions statementOptions = new StatementOptions();

    @Override
    int runReplay(ReplayOptions options, Report report) {
        if (missingFile != null && Files.exists(missingFile)) {
            throw new InvalidInputException("--write-missing " + missingFile + " already exists");
        }
        Map<String, ExecutionStatement> statements =
                statementOptions.readStatements(this::createFixStatement, this::createCsvStatement);
        statements.keySet().removeIf(venue -> !isVenueSelected(venue));
        List<Path> requiredPaths = listLedgerPaths(statements.keySet());
        List<LedgerFile> ledgers = Stream.concat(
                        requiredPaths.stream(),
                        streamOptionalLedgerPaths().filter(path -> !requiredPaths.contains(path)))
                .map(LedgerFile::open)
                .filter(ledger -> isVenueSelected(ledger.venue()) && !statements.containsKey(ledger.venue()))
                .toList();
        for (String venue : venueNames) {
            if (!statements.containsKey(venue)
                    && ledgers.stream().noneMatch(ledger -> ledger.venue().equals(venue))) {
                throw new InvalidInputException("--venue " + venue
                        + " has no ledger in --ledger or the configuration, and no --fix-log or --executions");
            }
        }
        if (ledgers.stream().map(LedgerFile::venue).distinct().count() < ledgers.size()) {
            throw new InvalidInputException("--ledger " + ledgerPaths + " names two ledgers of one venue");
        }
        LockSupport.parkNanos(settleTime.toNanos());
        List<GroupJournal> journals = data.openJournals();
        boolean hasAllGroups = data.dataDirectory == null
                && journals.size() == data.configuration.get().groups().size();
        List<ExecutionStatement> allStatements = new ArrayList<>(statements.values());
        ledgers.stream()
                .filter(ledger -> ledger.isFix() && data.dataDirectory == null && hasConstantAccount(ledger.venue()))
                .forEach(ledger ->
                        allStatements.add(ExecutionStatement.readLedger(ledger).setConstantAccount(true)));
        Reconciliation result =
                Reconciliation.run(journals, ledgers, allStatements, options, this::isVenueSelected, hasAllGroups);
        for (LedgerFile ledger : ledgers) {
            boolean isRequested = tradingDay == TradingDays.ALL || !ledgerPaths.isEmpty() || !venueNames.isEmpty();
            // A venue that was added later has neither a session nor a row on the selected day.
            if (requiredPaths.contains(ledger.path())
                    && !hasSession(result, ledger.venue())
                    && (isRequested || ledger.hasOrderOfDay(tradingDay))) {
                requireSession(result, ledger.venue(), ledger.path().toString());
            }
        }
        statements.keySet().forEach(venue -> requireSession(result, venue, "--fix-log or --executions"));
        report.addValue("break_count", result.getBreakCount());
        report.addValue("venues_not_compared", result.getUncomparedVenues());
        report.addValue("all_groups_read", hasAllGroups);
        if (missingFile != null) {
            report.addValue("written_count", result.getMissingExecutions().writeFile(missingFile));
            report.addValue("incomplete_count", result.getMissingExecutions().getIncompleteCount());
        }
        addJournalTable(report, journals);
        addResultTables(report, result);
        return result.getBreakCount() == 0 ? ExitCodes.DONE : ExitCodes.REFUSED;
    }

    private boolean isVenueSelected(String venue) {
        return venueNames.isEmpty() || venueNames.contains(venue);
    }

    private static boolean hasSession(Reconciliation result, String venue) {
        return result.getSessions().stream().anyMatch(session -> session.venue().equals(venue));
    }

    private static void requireSession(Reconciliation result, String venue, String source) {
        if (!hasSession(result, venue)) {
            throw new InvalidInputException(source + ": the journal has no session at venue " + venue);
        }
    }

    private ExecutionStatement createCsvStatement(String venue) {
        if (!data.configuration.get().getVenue(venue).isOuch()) {
            return createFixStatement(venue);
        } else if (tradingDay == TradingDays.ALL) {
            throw new InvalidInputException("--executions of the OUCH venue " + venue
                    + " needs --day, because its ClOrdIDs have no trading day");
        }
        return new ExecutionStatement(venue, Map.of())
                .setUndatedIds(text -> ClientOrderIds.toFixOrderId(text, tradingDay))
                .setPermissions(listPermissions(venue, true), listPermissions(venue, false));
    }

    /** The journal has no mapping of symbols, so a statement needs the configuration. */
    private ExecutionStatement createFixStatement(String venue) {
        return new ExecutionStatement(
                        venue, data.configuration.get().getVenue(venue).getFix().getVenueSymbols())
                .setConstantAccount(hasConstantAccount(venue))
                .setShortIds(data.configuration.get().getVenue(venue).getFix().shortClientOrderIds())
                .setOtherGroupCompIds(collectOtherGroupCompIds(venue))
                .setPermissions(listPermissions(venue, true), listPermissions(venue, false));
    }

    /** Returns the permissions whose session at {@code venue} is in a selected group, or those of the other groups. */
    private List<Permission> listPermissions(String venue, boolean isGroupSelected) {
        Routes routes = data.configuration.get().buildRoutes();
        return data.configuration.get().strategies().stream()
                .flatMap(
                        strategy -> strategy.accounts().stream().map(account -> new Permission(strategy.id(), account)))
                .filter(permission -> routes.findSession(permission.account(), venue)
                        .filter(session -> isGroupSelected(session) == isGroupSelected)
                        .isPresent())
                .toList();
    }

    private boolean isGroupSelected(SessionConfiguration session) {
        return data.groupOption.findGroupId().orElse(session.group()) == session.group();
    }

    private Set<String> collectOtherGroupCompIds(String venue) {
        return data.configuration.get().sessions().stream()
                .filter(session -> session.venue().equals(venue) && !isGroupSelected(session))
                .map(session -> session.getFix().senderCompId())
                .collect(Collectors.toSet());
    }

    private boolean hasConstantAccount(String venueName) {
        return data.configuration.get().venues().stream()
                .filter(venue -> venue.name().equals(venueName))
                .flatMap(venue -> venue.fix().stream())
                .anyMatch(settings -> !settings.sendsAccounts());
    }

    private List<Path> listLedgerPaths(Set<String> venuesWithStatement) {
        if (!ledgerPaths.isEmpty()) {
            return ledgerPaths;
        }
        ClusterConfiguration configuration = data.configuration.get();
        return data.groupOption.selectGroups(configuration).stream()
                .flatMap(group -> configuration.getSessionsOfGroup(group.id()).stream())
                .map(SessionConfiguration::venue)
                .filter(venue -> isVenueSelected(venue) && !venuesWithStatement.contains(venue))
                .flatMap(venue -> configuration.getVenue(venue).dataDirectory().stream())
                .map(LedgerReader::getLedgerPath)
                .distinct()
                .toList();
    }

    /** A journal can have a session that the configuration no longer has. */
    private Stream<Path> streamOptionalLedgerPaths() {
        return ledgerPaths.isEmpty()
                ? data.configuration.get().venues().stream()
                        .flatMap(venue -> venue.dataDirectory().stream())
                        .map(LedgerReader::getLedgerPath)
                        .filter(Files::exists)
                : Stream.empty();
    }

    private static void addResultTables(Report report, Reconciliation result) {
        Table sessions = report.addTable(
                "sessions", "group", "session", "venue", "requests", "reports", "executions", "unanswered");
        for (SessionSummary row : result.getSessions()) {
            sessions.addRow(
                    toCell(row.groupId()),
                    row.sessionId(),
                    row.venue(),
                    row.requestCount(),
                    row.reportCount(),
                    row.executionCount(),
                    row.unansweredCount());
        }
        Table breaks =
                report.addTable("breaks", "kind", "group", "journal_index", "venue", "strategy", "order_id", "detail");
        for (Break row : result.getBreaks()) {
            breaks.addRow(
                    row.kind(),
                    toCell(row.groupId()),
                    toCell(row.journalIndex()),
                    toCell(row.venue()),
                    toCell(row.strategyId()),
                    toCell(row.orderId()),
                    row.detail());
        }
    }
}
