package com.rakestone.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
    @Test
    void extremeValuesRoundTripAcrossChunksAndConcatenation() {
        Random random = new Random(1);
        long[] values = {0, 0, 1, -1, 127, 128, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()};
        List<long[]> expectedRows = Stream.generate(() -> random.ints(13, 0, values.length)
                        .mapToLong(index -> values[index])
                        .toArray())
                .limit(3000)
                .toList();
        PackedRows rows = new PackedRows(13);
        PackedRows middleRows = new PackedRows(13);
        expectedRows.subList(0, 1000).forEach(rows::addRow);
        expectedRows.subList(1000, 2000).forEach(middleRows::addRow);
        rows.addAll(middleRows);
        expectedRows.subList(2000, 3000).forEach(rows::addRow);

        PackedRows.Cursor cursor = rows.openCursor();
        for (long[] expected : expectedRows) {
            assertThat(cursor.advanceRow()).isTrue();
            assertThat(IntStream.range(0, 13).mapToLong(cursor::getValue).toArray())
                    .isEqualTo(expected);
        }
        assertThat(cursor.advanceRow()).isFalse();
        assertThat(rows.getRowCount()).isEqualTo(3000);
    }
}
