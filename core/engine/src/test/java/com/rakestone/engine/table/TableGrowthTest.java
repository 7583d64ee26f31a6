package com.rakestone.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableGrowthTest {
    @Test
    void fullRingAllocatesOnlyItsRowsAndItsHeader() {
        RowLayout layout = new RowLayout();
        layout.addLong("value");
        RingTable table = new RingTable(layout, 100);

        for (int index = 0; index < 300; index++) {
            table.appendRow();
        }

        assertThat(((RowTable) table).getCapacity()).isEqualTo(101);
    }
}
