package com.rakestone.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
    @ParameterizedTest
    @CsvSource({"0,0,FAILED", "0,500,FAILED", "1,500,INCONCLUSIVE", "500,500,PASSED", "500,0,PASSED"})
    void runWithoutViolationPassesOnlyIfItTraded(long ackedCount, long deniedCount, Verdict.Result expected) {
        assertThat(Verdict.evaluate(List.of(), ackedCount, deniedCount, false).result())
                .isEqualTo(expected);
    }

    @Test
    void violationFailsTheRun() {
        assertThat(Verdict.evaluate(List.of("first", "second"), 500, 0, true).formatLine())
                .isEqualTo("FAILED: first (and 1 more)");
    }
}
