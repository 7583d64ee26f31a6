package com.rakestone.bench.report;

import java.util.List;

/** The data of a line chart, which report.js passes to uPlot. */
record Chart(Axis xAxis, Axis yAxis, List<Line> lines, List<Band> bands) {
    enum Scale {
        LINEAR,
        LOGARITHMIC,

        /** The coordinate is 1 / (1 - percentile), so that each further nine gets the same width. */
        PERCENTILE
    }

    record Axis(String title, Scale scale) {}

    record Line(String name, List<Double> x, List<? extends Number> y) {}

    /** A marked range of the x axis. */
    record Band(double start, double end, String label) {}
}
