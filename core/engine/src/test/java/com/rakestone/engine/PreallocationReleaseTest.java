package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.table.KeyedTable;
import org.junit.jupiter.api.Test;

class PreallocationReleaseTest {
    private static final int PREALLOCATED_ROW_COUNT = 100_000;

    @Test
    void trimmedTableIsSmallerAndKeepsItsRows() {
        KeyedTable trimmed = new KeyedTable(KeyedTable.createKeyedLayout(), PREALLOCATED_ROW_COUNT);
        KeyedTable reference = new KeyedTable(KeyedTable.createKeyedLayout(), PREALLOCATED_ROW_COUNT);
        for (int key = 1; key <= 50_000; key++) {
            assertThat(trimmed.insertRow(1, key)).isEqualTo(reference.insertRow(1, key));
            if (key == 1000) {
                trimmed.trimCapacity();
                assertThat(trimmed.getWords().length).isLessThan(reference.getWords().length / 4);
                assertThat(trimmed.findRow(1, 500)).isEqualTo(500);
            }
        }

        assertThat(trimmed.getDigest()).isEqualTo(reference.getDigest());
    }
}
