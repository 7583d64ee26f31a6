package com.rakestone.gateway.admin;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.ReferenceFiles;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.EpochNanoClock;

/**
 * What a new group starts with, besides the topology.
 *
 * @param tradingDay YYYYMMDD
 * @param addedGroupIds the groups that join an existing cluster, and so start without accounts and without a trading day
 */
public record InitialData(
        List<SymbolDefinition> symbols, LimitTable limits, int tradingDay, Set<Integer> addedGroupIds) {
    /** Reads the configured symbol and limit files. The trading day is the current date in UTC. */
    public static InitialData read(ClusterConfiguration configuration, EpochNanoClock clock) {
        LocalDate date = LocalDate.ofInstant(Instant.EPOCH.plusNanos(clock.nanoTime()), ZoneOffset.UTC);
        ReferenceFiles files = ReferenceFiles.read(configuration);
        return new InitialData(
                files.symbols(),
                files.limits(),
                TradingDays.fromDate(date),
                new KeyDirectory(configuration).loadAddedGroupIds());
    }
}
