package com.rakestone.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FormerCommandTableTest {
    @Test
    @ExpectedToFail(value = "the table evicts its oldest command ID at CAPACITY", withExceptions = AssertionError.class)
    void commandIdIsRetainedBeyondTheCapacity() {
        FormerCommandTable table = new State(Capacities.MINIMAL).formerCommands;

        LongStream.rangeClosed(1, FormerCommandTable.CAPACITY + 1).forEach(table::addId);

        assertThat(table.containsId(1)).as("containsId(1)").isTrue();
    }
}
