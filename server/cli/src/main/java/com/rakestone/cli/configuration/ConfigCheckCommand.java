package com.rakestone.cli.configuration;

import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.InitialCommands;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.ReferenceFiles;
import com.rakestone.config.Routes;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** {@code rakestone config check}. */
@CommandLine.Command(
        name = "check",
        description =
                "Check cluster.toml and its symbols and limits files against each other. Needs no running cluster.")
final class ConfigCheckCommand extends ReportingCommand {
    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Override
    protected int buildReport(Report report) {
        ClusterConfiguration cluster = configuration.get();
        ReferenceFiles files = ReferenceFiles.read(cluster);
        Set<String> symbols =
                files.symbols().stream().map(SymbolDefinition::symbol).collect(Collectors.toSet());
        LimitTable limits = files.limits();
        InitialCommands.validateCommands(cluster, limits);
        Routes routes = cluster.buildRoutes();
        Set<String> accounts = limits.accounts().stream()
                .map(AccountLimits::account)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        List<String> problems = Stream.of(
                        streamTradedAccounts(cluster)
                                .filter(account -> !accounts.contains(account))
                                .map(account -> "account '" + account + "' has no row, so its orders would be denied"),
                        accounts.stream()
                                .filter(account -> routes.getSessions(account).isEmpty())
                                .map(account -> "no session routes account '" + account + "'"),
                        limits.overrides().stream()
                                .map(SymbolLimits::symbol)
                                .filter(symbol -> !symbols.contains(symbol))
                                .map(symbol -> "symbol '" + symbol + "' is not in " + cluster.symbolsFile()))
                .flatMap(Stream::distinct)
                .map(problem -> cluster.limitsFile() + ": " + problem)
                .toList();
        report.addValue("layout", cluster.deriveLayout());
        report.addValue("strategies", cluster.strategies().size());
        report.addValue("accounts", accounts.size());
        report.addValue("symbols", symbols.size());
        report.addValue("valid", problems.isEmpty());
        report.addValue("problems", problems);
        return problems.isEmpty() ? ExitCodes.DONE : ExitCodes.REFUSED;
    }

    static Stream<String> streamTradedAccounts(ClusterConfiguration cluster) {
        return cluster.strategies().stream()
                .flatMap(strategy -> strategy.accounts().stream())
                .distinct();
    }
}
