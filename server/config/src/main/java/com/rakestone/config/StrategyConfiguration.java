package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import java.util.List;
import java.util.Optional;

/**
 * One strategy.
 *
 * @param accounts the accounts that it may trade
 * @param keyGeneration the generation of its key; earlier generations are revoked
 * @param sendDeadlineMs the send deadline of its replaces and of its orders that have none; 0 for none, empty for the
 *     default
 * @param fix lets it log on to the FIX address of each of its groups
 */
public record StrategyConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        List<String> accounts,
        @Default("1") @Range(min = 1) int keyGeneration,
        @Range(max = 3_600_000) Optional<Integer> sendDeadlineMs,
        Optional<FixClientSettings> fix) {
    public StrategyConfiguration {
        accounts = List.copyOf(accounts);
    }

    public StrategyConfiguration(int id, List<String> accounts, int keyGeneration, Optional<Integer> sendDeadlineMs) {
        this(id, accounts, keyGeneration, sendDeadlineMs, Optional.empty());
    }

    public StrategyConfiguration(int id, List<String> accounts) {
        this(id, accounts, 1);
    }

    public StrategyConfiguration(int id, List<String> accounts, int keyGeneration) {
        this(id, accounts, keyGeneration, Optional.empty());
    }

    public StrategyConfiguration withFix(FixClientSettings settings) {
        return new StrategyConfiguration(id, accounts, keyGeneration, sendDeadlineMs, Optional.of(settings));
    }
}
