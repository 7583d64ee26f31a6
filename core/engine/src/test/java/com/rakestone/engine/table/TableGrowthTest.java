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

    @Test
    void suspendedPreallocationReturnsAtFirstGrowthOrAtResumption() {
        RowLayout layout = new RowLayout();
        Column value = layout.addLong("value");
        RowTable grown = new RowTable(layout, 100_000);
        RowTable unused = new RowTable(layout, 100_000);
        TableSet tables = new TableSet().addTable("grown", grown).addTable("unused", unused);
        grown.ensureRow(1);
        grown.set(1, value, 7);

        tables.setPreallocated(false);
        assertThat(grown.getCapacity()).isLessThan(20_000);
        grown.ensureRow(20_000);
        assertThat(grown.getCapacity()).isEqualTo(100_000);
        assertThat(unused.getCapacity()).isLessThan(20_000);
        tables.setPreallocated(true);

        assertThat(unused.getCapacity()).isEqualTo(100_000);
        assertThat(grown.get(1, value)).isEqualTo(7);
    }
}
