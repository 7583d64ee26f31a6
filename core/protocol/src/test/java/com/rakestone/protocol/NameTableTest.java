package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameTableTest {
    private final NameTable table = new NameTable();

    @Test
    void idsAreDenseAndStableAcrossGrowth() {
        List<String> names = IntStream.range(0, 30_000)
                .mapToObj(index -> "OPTION 270115C00000" + index)
                .toList();
        names.forEach(table::intern);
        for (int id = 0; id < names.size(); id++) {
            assertThat(table.intern(names.get(id))).isEqualTo(id);
            assertThat(table.getName(id)).isEqualTo(names.get(id));
        }
    }

    @Test
    void absentNameYieldsTheHashThatItHasOnceAdded() {
        NameTable earlierCopy = table.copy();
        int id = table.intern("ACME");
        assertThat(earlierCopy.findId("ACME")).isNegative().isEqualTo(~table.getHash(id));
    }
}
