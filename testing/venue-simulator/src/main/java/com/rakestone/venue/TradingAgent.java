package com.rakestone.venue;

import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.List;
import org.agrona.concurrent.Agent;

/** The agent of a venue's trading thread. Any thread may call the methods that this interface adds. */
public interface TradingAgent extends Agent {
    /** Replaces the listed symbols at the start of the next duty cycle. */
    void updateSymbols(List<SymbolDefinition> symbols);

    /** Ends the ledger after the current duty cycle. Later cycles only send its reports. */
    void stopTrading();
}
