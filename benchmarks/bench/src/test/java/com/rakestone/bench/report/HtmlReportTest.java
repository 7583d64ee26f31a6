package com.rakestone.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HtmlReportTest {
    @Test
    void namesFromAWorkloadStayText() {
        assertThat(HtmlReport.escapeText("primary:'><script>&")).isEqualTo("primary:&#39;&gt;&lt;script&gt;&amp;");
    }
}
