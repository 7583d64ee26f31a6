package com.rakestone.bench.workload;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Who trades what, and where. In each list, earlier elements get more of the generated traffic. */
public record Market(List<String> venues, List<SymbolDefinition> symbols, List<Strategy> strategies) {
    /**
     * One strategy.
     *
     * @param accountShares the share of its orders in each account, in a fixed iteration order
     */
    public record Strategy(int id, Map<String, Double> accountShares) {}

    /** Returns the market of a configured cluster. */
    public static Market fromConfiguration(ClusterConfiguration configuration) {
        List<Strategy> strategies = configuration.strategies().stream()
                .filter(strategy -> !strategy.accounts().isEmpty())
                .sorted(Comparator.comparingInt(StrategyConfiguration::id))
                .map(strategy -> new Strategy(strategy.id(), assignZipfShares(strategy.accounts(), 1)))
                .toList();
        List<SymbolDefinition> symbols = SymbolsFile.read(configuration.symbolsFile());
        if (strategies.isEmpty() || symbols.isEmpty()) {
            throw new InvalidInputException("the configuration has " + strategies.size()
                    + " strategies with accounts and " + symbols.size() + " symbols; expected at least one of each");
        }
        return new Market(
                configuration.venues().stream().map(VenueConfiguration::name).toList(), symbols, strategies);
    }

    static Map<String, Double> assignZipfShares(List<String> accounts, double totalShare) {
        double[] shares = Distribution.computeZipfShares(accounts.size());
        Map<String, Double> accountShares = new LinkedHashMap<>();
        for (int index = 0; index < shares.length; index++) {
            accountShares.put(accounts.get(index), shares[index] * totalShare);
        }
        return accountShares;
    }

    /** Returns each strategy's share of all requests, the flood included. */
    static double[] computeStrategyShares(TrafficOptions traffic, int strategyCount) {
        if (traffic.floodRate() == 0 || strategyCount == 1) {
            return Distribution.computeZipfShares(strategyCount);
        }
        double floodShare = traffic.floodRate() / traffic.getTotalRate();
        double[] shares = Arrays.copyOf(Distribution.computeZipfShares(strategyCount - 1), strategyCount);
        Arrays.setAll(shares, index -> index == strategyCount - 1 ? floodShare : shares[index] * (1 - floodShare));
        return shares;
    }
}
