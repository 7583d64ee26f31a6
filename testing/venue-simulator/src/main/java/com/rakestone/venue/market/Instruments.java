package com.rakestone.venue.market;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.venue.book.TradableRange;
import com.rakestone.venue.ledger.Ledger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The symbols that the venue lists now. An order in a delisted symbol can be canceled, but no longer trades. */
final class Instruments implements TradableRange {
    private List<Instrument> listed = List.of();
    private Instrument[] bySymbolId = new Instrument[0];

    void replaceAll(List<SymbolDefinition> definitions, Ledger ledger) {
        listed = definitions.stream()
                .map(definition -> new Instrument(ledger.internSymbol(definition.symbol()), definition))
                .toList();
        bySymbolId = new Instrument[ledger.getNames().symbols().size()];
        for (Instrument instrument : listed) {
            bySymbolId[instrument.symbolId] = instrument;
        }
    }

    @Nullable
    Instrument findInstrument(int symbolId) {
        return symbolId < bySymbolId.length ? bySymbolId[symbolId] : null;
    }

    @Override
    public boolean containsPrice(int symbolId, boolean isBuy, long price) {
        Instrument instrument = findInstrument(symbolId);
        return instrument != null && instrument.isTradable(isBuy, price);
    }

    List<Instrument> getListed() {
        return listed;
    }
}
