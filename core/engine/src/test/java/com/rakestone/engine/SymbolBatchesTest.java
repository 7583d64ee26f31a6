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

        assertThat(SymbolBatches.splitSymbols(Collections.nCopies(2 * StagingTable.MAX_ROW_COUNT, symbol)))
                .extracting(command -> command.symbols().size())
                .containsExactly(StagingTable.MAX_ROW_COUNT - 2, StagingTable.MAX_ROW_COUNT - 2, 4);
    }

    @Test
    void emptyListIsOneCommand() {
        assertThat(SymbolBatches.splitSymbols(List.of())).hasSize(1);
    }
}
