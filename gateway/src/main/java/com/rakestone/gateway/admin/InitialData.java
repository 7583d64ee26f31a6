package com.rakestone.gateway.admin;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.SymbolsFile;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.agrona.concurrent.EpochNanoClock;

/** What a new group starts with, besides the topology. {@code tradingDay} is YYYYMMDD. */
public record InitialData(List<SymbolDefinition> symbols, LimitTable limits, int tradingDay) {
    /** Reads the configured symbol and limit files. The trading day is the current date in UTC. */
    public static InitialData read(ClusterConfiguration configuration, EpochNanoClock clock) {
        LocalDate date = LocalDate.ofInstant(Instant.EPOCH.plusNanos(clock.nanoTime()), ZoneOffset.UTC);
        return new InitialData(
                SymbolsFile.read(configuration.symbolsFile()),
                LimitsFile.read(configuration.limitsFile()),
                TradingDays.fromDate(date));
    }
}
