package com.rakestone.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FormerCommandTableTest {
    @Test
    void tableThatHasEvictedAnIdSaysSo() {
        FormerCommandTable table = new State(Capacities.MINIMAL).formerCommands;

        LongStream.range(1, FormerCommandTable.CAPACITY).forEach(table::addId);
        assertThat(table.hasForgottenIds()).isFalse();
        table.addId(-1);
        table.addId(-2);

        assertThat(table.containsId(1)).isFalse();
        assertThat(table.hasForgottenIds()).isTrue();
    }
}
