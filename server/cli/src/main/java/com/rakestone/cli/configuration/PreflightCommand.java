package com.rakestone.cli.configuration;

import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.cli.admin.AdminCommand;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyChange;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.Valuation;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone preflight}. */
@CommandLine.Command(
        name = "preflight",
        description = "Check that the cluster is ready for a trading day. Changes nothing.")
public final class PreflightCommand extends AdminCommand {
    private static final int MAX_LISTED_PROBLEM_COUNT = 10;

    @Option(
            names = "--day",
            paramLabel = "YYYYMMDD",
            converter = Converters.TradingDay.class,
            description = "The trading day that must be open (default: today in UTC).")
    int tradingDay = TradingDays.fromDate(LocalDate.now(ZoneOffset.UTC));

    PreflightCommand() {
        super(AdminRole.VIEW);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        ClusterStatus status = session.getStatus();
        Map<String, List<String>> problemsByCheck = new LinkedHashMap<>();
        problemsByCheck.put(
                "status",
                status.problems().stream()
                        .map(problem -> problem.description() + "; next: " + problem.nextStep())
                        .toList());
        // Without a primary, each query would wait for its timeout.
        if (status.streamPrimaryEngines().count() == status.groups().size()) {
            Map<Integer, ResultData.GroupState> states =
                    queryGroups(session, new Command.QueryGroupState(), ResultData.GroupState.class);
            problemsByCheck.put("trading_day", checkGroups(states, (groupId, state) -> checkDay(state)));
            problemsByCheck.put(
                    "configuration",
                    checkGroups(
                            states,
                            (groupId, state) -> Stream.concat(
                                    checkTopology(
                                            state.topology(),
                                            new GroupCommands(session.configuration(), groupId).buildTopology()),
                                    checkKeys(state, session.configuration()))));
            problemsByCheck.put("limits", checkLimits(session));
            List<SymbolDefinition> symbols =
                    SymbolsFile.read(session.configuration().symbolsFile());
            problemsByCheck.put(
                    "symbols",
                    checkGroups(
                            queryGroups(session, new Command.QuerySymbols(""), ResultData.SymbolRows.class),
                            (groupId, rows) -> checkSymbols(rows.rows(), symbols)));
            if (states.size() > 1) {
                problemsByCheck.put("groups", session.compareGroups().listDifferences(""));
            }
        }
        boolean isReady = problemsByCheck.values().stream().allMatch(List::isEmpty);
        report.addValue("ready", isReady);
        status.findPendingActivation().ifPresent(warning -> report.addValue("warning", warning));
        Table table = report.addTable("checks", "check", "result", "problem");
        problemsByCheck.forEach((check, problems) -> addRows(table, check, problems));
        return isReady ? ExitCodes.DONE : ExitCodes.REFUSED;
    }

    private static void addRows(Table table, String check, List<String> problems) {
        problems.stream().limit(MAX_LISTED_PROBLEM_COUNT).forEach(problem -> table.addRow(check, "FAIL", problem));
        if (problems.isEmpty()) {
            table.addRow(check, "PASS", "");
        } else if (problems.size() > MAX_LISTED_PROBLEM_COUNT) {
            table.addRow(check, "FAIL", "and " + (problems.size() - MAX_LISTED_PROBLEM_COUNT) + " more");
        }
    }

    private Stream<String> checkDay(ResultData.GroupState state) {
        return state.isDayOpen() && state.tradingDay() == tradingDay
                ? Stream.empty()
                : Stream.of("trading day " + state.tradingDay() + " is " + state.dayState() + "; expected " + tradingDay
                        + " to be OPEN");
    }

    private static Stream<String> checkTopology(Topology current, Topology planned) {
        // A session of release 0.1.0 has no journaled address for as long as it uses the one in the gateways' files.
        Set<Topology.Session> currentSessions = Set.copyOf(current.sessions());
        Set<Topology.Session> plannedSessions = planned.sessions().stream()
                .map(session -> currentSessions.contains(session.withoutAddress()) ? session.withoutAddress() : session)
                .collect(Collectors.toSet());
        return currentSessions.equals(plannedSessions)
                        && collectElements(current).equals(collectElements(planned))
                ? Stream.empty()
                : Stream.of(
                        "the file's strategies, routes, sessions or capacities are not in force; next: rakestone config apply");
    }

    private static Stream<String> checkKeys(ResultData.GroupState state, ClusterConfiguration configuration) {
        return new KeyChange(state.keys(), state.revocations(), GroupCommands.listKeys(configuration))
                .listChangedKeys().stream()
                        .map(key ->
                                "the file's change of key " + key + " is not in force; next: rakestone config apply");
    }

    /** A group lists its topology in another order than the file. */
    private static Set<Object> collectElements(Topology topology) {
        Set<Object> elements = new HashSet<>(topology.routes());

        elements.add(topology.capacities());
        topology.strategies()
                .forEach(strategy -> elements.add(
                        List.of(strategy.strategyId(), Set.copyOf(strategy.accounts()), strategy.sendDeadlineMs())));
        return elements;
    }

    private static List<String> checkLimits(AdminSession session) {
        Set<String> completeAccounts =
                queryGroups(session, new Command.QueryLimits(""), ResultData.LimitRows.class).values().stream()
                        .flatMap(limits -> limits.rows().stream())
                        .filter(row -> LimitType.ALL.stream()
                                .noneMatch(type -> type.isRequired() && row.getLimit(type) == LimitType.UNSET))
                        .map(LimitValues::account)
                        .collect(Collectors.toSet());
        return ConfigCheckCommand.streamTradedAccounts(session.configuration())
                .filter(account -> !completeAccounts.contains(account))
                .map(account -> "account '" + account + "' lacks a limit; next: rakestone limits apply FILE")
                .toList();
    }

    /** Ignores the bands and exchange rates, which a feed or {@code symbols set-rate} may have changed. */
    private static Stream<String> checkSymbols(List<ResultData.SymbolRow> current, List<SymbolDefinition> planned) {
        Set<List<Object>> terms = new HashSet<>();
        current.forEach(row ->
                terms.add(listTerms(row.symbol(), row.tickSize(), row.lotSize(), row.valuation(), row.getTerms())));
        return planned.stream()
                .filter(row -> !terms.contains(listTerms(
                        row.symbol(),
                        row.tickSize(),
                        row.lotSize(),
                        row.valuation().orElse(Valuation.IDENTITY),
                        row.getTerms())))
                .map(
                        row -> "symbol '" + row.symbol()
                                + "' is missing, or has another tick_size, lot_size, multiplier, currency or other term; next: rakestone symbols apply FILE");
    }

    private static List<Object> listTerms(
            String symbol, long tickSize, long lotSize, Valuation valuation, SymbolTerms terms) {
        return List.of(symbol, tickSize, lotSize, terms, valuation.multiplier(), valuation.currency());
    }

    private static <T> List<String> checkGroups(
            Map<Integer, T> dataByGroupId, BiFunction<Integer, T, Stream<String>> check) {
        return dataByGroupId.entrySet().stream()
                .flatMap(group -> check.apply(group.getKey(), group.getValue())
                        .map(problem -> "group " + group.getKey() + ": " + problem))
                .toList();
    }

    private static <T extends ResultData> Map<Integer, T> queryGroups(
            AdminSession session, Command query, Class<T> type) {
        Map<Integer, T> dataByGroupId = new TreeMap<>();
        session.query(HaltTarget.FIRM, query)
                .results()
                .forEach(result -> dataByGroupId.put(result.groupId(), result.getData(type)));
        return dataByGroupId;
    }
}
