package com.rakestone.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SvgChartTest {
    @Test
    void namesFromAWorkloadStayText() {
        Axis axis = Axis.createLinear("seconds", 10);
        SvgChart.Band band = new SvgChart.Band(1, 2, "KILL", "primary:<script>");

        assertThat(SvgChart.render(axis, axis, List.of(), List.of(band)))
                .contains("primary:&lt;script&gt;")
                .doesNotContain("<script>");
    }

    @Test
    void axesCoverTheirValuesWithRoundTicks() {
        assertThat(Axis.createLinear("rate", 210_000).ticks())
                .startsWith(0.0, 50_000.0)
                .endsWith(250_000.0);
        assertThat(Axis.createLogarithmic("latency", 450, 13_000, NumberFormatter::format)
                        .ticks())
                .containsExactly(1e2, 1e3, 1e4, 1e5);
    }
}
