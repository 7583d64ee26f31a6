package com.rakestone.fixvenue;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The scales of a venue's symbols. Any thread may use it. */
final class ListedScales {
    private final Map<String, String> venueSymbols;
    private volatile Map<String, Scale> scalesByVenueSymbol = Map.of();

    ListedScales(FixVenueSettings settings) {
        venueSymbols = settings.getVenueSymbols();
    }

    void setSymbols(List<SymbolDefinition> symbols) {
        scalesByVenueSymbol = symbols.stream()
                .filter(symbol -> !symbol.getScale().isDefault())
                .collect(Collectors.toMap(
                        symbol -> venueSymbols.getOrDefault(symbol.symbol(), symbol.symbol()),
                        SymbolDefinition::getScale,
                        (first, second) -> first));
    }

    boolean isEmpty() {
        return scalesByVenueSymbol.isEmpty();
    }

    Scale getScale(String venueSymbol) {
        return scalesByVenueSymbol.getOrDefault(venueSymbol, Scale.DEFAULT);
    }

    /** {@code venueSymbol} is encoded as in {@link Names}. Allocates only if some symbol has a scale. */
    Scale getScale(byte[] venueSymbol) {
        return isEmpty() ? Scale.DEFAULT : getScale(new String(venueSymbol, StandardCharsets.US_ASCII).trim());
    }
}
