package com.rakestone.protocol.reference;

import com.rakestone.protocol.Scale;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The scale of each symbol, by its name. */
@FunctionalInterface
public interface SymbolScales {
    SymbolScales DEFAULT = symbol -> Scale.DEFAULT;

    /** Returns the default scale for an unknown name. */
    Scale getScale(String symbol);

    static SymbolScales of(Map<String, Scale> scalesBySymbol) {
        return scalesBySymbol.isEmpty() ? DEFAULT : symbol -> scalesBySymbol.getOrDefault(symbol, Scale.DEFAULT);
    }

    static SymbolScales of(List<SymbolDefinition> symbols) {
        return of(symbols.stream()
                .filter(symbol -> !symbol.getScale().isDefault())
                .collect(Collectors.toMap(SymbolDefinition::symbol, SymbolDefinition::getScale)));
    }
}
