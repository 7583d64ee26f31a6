package com.rakestone.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OwnedIdTableTest {
    @Test
    void equalsAMapWhileItGrows() {
        OwnedIdTable table = new OwnedIdTable();
        Map<List<Long>, Long> expected = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);

        for (long value = 1; value <= 50_000; value++) {
            long owner = random.nextLong(3);
            long id = random.nextBoolean() ? random.nextLong(5000) : random.nextLong();
            assertThat(table.getValue(owner, id))
                    .isEqualTo(expected.getOrDefault(List.of(owner, id), OwnedIdTable.ABSENT));
            table.putValue(owner, id, value);
            expected.put(List.of(owner, id), value);
        }

        expected.forEach((key, value) ->
                assertThat(table.getValue(key.get(0), key.get(1))).isEqualTo(value));
    }
}
