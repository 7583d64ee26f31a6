package com.rakestone.config;

import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolScales;
import java.nio.file.Path;
import java.util.List;

/** A symbols file, and the limits file whose overrides are in the scales of those symbols. */
public record ReferenceFiles(List<SymbolDefinition> symbols, LimitTable limits) {
    public static ReferenceFiles read(Path symbolsFile, Path limitsFile) {
        List<SymbolDefinition> symbols = SymbolsFile.read(symbolsFile);
        return new ReferenceFiles(symbols, LimitsFile.read(limitsFile, SymbolScales.of(symbols)));
    }

    public static ReferenceFiles read(ClusterConfiguration configuration) {
        return read(configuration.symbolsFile(), configuration.limitsFile());
    }

    public void write(Path symbolsFile, Path limitsFile) {
        SymbolsFile.write(symbolsFile, symbols);
        LimitsFile.write(limitsFile, limits, SymbolScales.of(symbols));
    }
}
