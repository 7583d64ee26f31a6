package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.SymbolBatches;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TickRange;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SymbolBatchesTest {
    @Test
    void eachCommandCountsTheRangesOfItsTickTablesOnce() {
        SymbolDefinition symbol = new SymbolDefinition("A", 100, 1, 1, 1000)
                .withTerms(
                        new SymbolTerms(Scale.DEFAULT, false, 0, List.of(new TickRange(10, 2), new TickRange(20, 5))));

        int maxSymbolCount = StagingTable.MAX_ROW_COUNT - 2;

        assertThat(SymbolBatches.splitSymbols(Collections.nCopies(maxSymbolCount, symbol)))
                .hasSize(1);
        assertThat(SymbolBatches.splitSymbols(Collections.nCopies(maxSymbolCount + 1, symbol)))
                .extracting(command -> command.symbols().size())
                .hasSize(9)
                .startsWith(32_766)
                .endsWith(15);
    }

    @Test
    void emptyListIsOneCommand() {
        assertThat(SymbolBatches.splitSymbols(List.of())).hasSize(1);
    }
}
