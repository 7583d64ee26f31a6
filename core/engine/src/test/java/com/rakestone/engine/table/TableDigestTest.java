package com.rakestone.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TableDigestTest {
    private static final int ROW_COUNT = 40;
    private static final RowLayout LAYOUT = new RowLayout();
    private static final List<Column> COLUMNS = List.of(
            LAYOUT.addFlag("flag"),
            LAYOUT.addLong("first"),
            LAYOUT.addRowNumber("row"),
            LAYOUT.addLong("second"),
            LAYOUT.addLong("third"));

    @Test
    void runningDigestEqualsDigestComputedFromContent() {
        RowTable tracked = new RowTable(LAYOUT, 1);
        RowTable small = new SmallTable(LAYOUT, 1);
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 1; step <= 1000; step++) {
            int row = random.nextInt(Math.min(step, ROW_COUNT));
            Column column = COLUMNS.get(random.nextInt(COLUMNS.size()));
            long value = random.nextLong();
            for (RowTable table : List.of(tracked, small)) {
                table.ensureRow(row);
                if (step % 10 == 0) {
                    table.clearRow(row);
                } else {
                    table.set(row, column, value);
                }
            }
            assertThat(small.getDigest()).isEqualTo(tracked.getDigest());
        }
    }

    @Test
    void digestDependsOnRowAndColumnOfValue() {
        RowTable table = new RowTable(LAYOUT, ROW_COUNT);
        List<Long> digests = new ArrayList<>(List.of(table.getDigest()));
        for (int row = 0; row < ROW_COUNT; row++) {
            table.ensureRow(row);
            for (Column column : COLUMNS) {
                table.set(row, column, 1);
                digests.add(table.getDigest());
                table.clearRow(row);
            }
        }
        assertThat(digests).doesNotHaveDuplicates();
    }
}
