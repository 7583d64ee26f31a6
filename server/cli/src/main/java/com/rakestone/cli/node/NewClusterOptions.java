package com.rakestone.cli.node;

import com.rakestone.cli.CommonClusterOptions;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.ReferenceData;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster start} that describe a new cluster. */
final class NewClusterOptions extends CommonClusterOptions {
    @Option(
            names = "--venues",
            paramLabel = "NAME",
            split = ",",
            description = "The venues (default: ALPHA,BRAVO,CHARLIE,DELTA).")
    @Nullable
    List<String> venueNames;

    @Option(
            names = "--strategies",
            paramLabel = "N",
            description = "The strategy count (default: 60). Strategy 1 trades ACCOUNT1, and so on.")
    int strategyCount = ClusterBuilder.DEFAULT_STRATEGY_COUNT;

    @Option(
            names = "--symbols-file",
            paramLabel = "FILE",
            description = "By default SYM1 to SYM3000, at a reference price of 100.")
    @Nullable
    Path symbolsFile;

    @Option(
            names = "--limits-file",
            paramLabel = "FILE",
            description = "Its accounts replace the default ones. Each strategy may trade all of those in its group.")
    @Nullable
    Path limitsFile;

    NewClusterOptions() {
        groupCount = 2;
    }

    LocalCluster createCluster(Path directory) {
        ClusterBuilder builder = new ClusterBuilder()
                .layout(layout)
                .groupCount(groupCount)
                .memberCounts(voterCount, learnerCount)
                .durability(durability)
                .venueNames(venueNames == null ? ClusterBuilder.DEFAULT_VENUES : venueNames)
                .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(listVenueOverrides()))
                .strategies(ClusterBuilder.createStrategies(strategyCount))
                .addOverrides(listOverrides());
        createVenueProtocolOptions().configureBuilder(builder);
        List<SymbolDefinition> symbols =
                symbolsFile == null ? ReferenceData.createDefaultSymbols() : SymbolsFile.read(symbolsFile);
        LimitTable limits = ReferenceData.createDefaultLimits(builder.getStrategies());
        if (limitsFile != null) {
            limits = LimitsFile.read(limitsFile, SymbolScales.of(symbols));
            assignAccounts(builder, limits);
        } else if (layout != Layout.PER_VENUE) {
            limits = ReferenceData.convertToOpenNotional(limits);
        }
        return LocalCluster.create(directory, builder, new ReferenceData(symbols, limits));
    }

    private void assignAccounts(ClusterBuilder builder, LimitTable limits) {
        int partitionCount = layout == Layout.PER_ACCOUNT ? Math.max(1, groupCount) : 1;
        Map<String, Integer> groupIdsByAccount = new LinkedHashMap<>();
        limits.accounts()
                .forEach(row -> groupIdsByAccount.put(row.account(), groupIdsByAccount.size() % partitionCount + 1));
        Map<Integer, List<String>> accountsByGroupId =
                groupIdsByAccount.keySet().stream().collect(Collectors.groupingBy(groupIdsByAccount::get));
        builder.groupIdsByAccount(groupIdsByAccount)
                .strategies(IntStream.rangeClosed(1, strategyCount)
                        .mapToObj(id -> new StrategyConfiguration(
                                id, accountsByGroupId.getOrDefault((id - 1) % partitionCount + 1, List.of())))
                        .toList());
    }
}
