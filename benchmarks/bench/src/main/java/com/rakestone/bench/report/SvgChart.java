package com.rakestone.bench.report;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/** Draws a line chart as inline SVG. The page's style sheet supplies the colors. */
final class SvgChart {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 330;
    private static final int LEFT = 90;
    private static final int RIGHT = WIDTH - 30;
    private static final int TOP = 15;
    private static final int BOTTOM = HEIGHT - 45;
    private static final int MAX_LABELED_BANDS = 12;
    private static final int COLOR_COUNT = 3;

    record Point(double x, double y) {}

    record Line(String name, List<Point> points) {}

    /** A marked range of the x axis. */
    record Band(double start, double end, String label, String description) {}

    private final Axis xAxis;
    private final Axis yAxis;
    private final Formatter svg = new Formatter(Locale.ROOT);

    private SvgChart(Axis xAxis, Axis yAxis) {
        this.xAxis = xAxis;
        this.yAxis = yAxis;
    }

    static String render(Axis xAxis, Axis yAxis, List<Line> lines, List<Band> bands) {
        return new SvgChart(xAxis, yAxis).drawChart(lines, bands);
    }

    static String escapeText(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }

    private String drawChart(List<Line> lines, List<Band> bands) {
        svg.format("<div class='chart' tabindex='0'><svg viewBox='0 0 %d %d' role='img'>", WIDTH, HEIGHT);
        for (Band band : bands) {
            drawBand(band);
            if (bands.size() <= MAX_LABELED_BANDS) {
                drawVerticalText(toX(band.start()) - 3, TOP + 4, "end", band.label());
            }
        }
        drawAxes();
        for (int index = 0; index < lines.size(); index++) {
            drawLine(lines.get(index), index % COLOR_COUNT);
        }
        svg.format("</svg></div>%n<p class='legend'>");
        for (int index = 0; index < lines.size(); index++) {
            svg.format(
                    "<span class='color%d'>%s</span> ",
                    index % COLOR_COUNT, escapeText(lines.get(index).name()));
        }
        return svg.format("</p>%n").toString();
    }

    private void drawBand(Band band) {
        svg.format(
                "<rect x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title></rect>",
                toX(band.start()),
                TOP,
                Math.max(1.5, toX(band.end()) - toX(band.start())),
                BOTTOM - TOP,
                escapeText(band.description()));
    }

    private void drawAxes() {
        for (double tick : xAxis.ticks()) {
            svg.format("<path d='M%.1f %dV%d'/>", toX(tick), TOP, BOTTOM);
            drawText(toX(tick), BOTTOM + 17, "middle", xAxis.labeler().apply(tick));
        }
        for (double tick : yAxis.ticks()) {
            svg.format("<path d='M%d %.1fH%d'/>", LEFT, toY(tick), RIGHT);
            drawText(LEFT - 6, toY(tick) + 4, "end", yAxis.labeler().apply(tick));
        }
        drawText((LEFT + RIGHT) / 2.0, HEIGHT - 8, "middle", xAxis.title());
        drawVerticalText(12, (TOP + BOTTOM) / 2.0, "middle", yAxis.title());
    }

    private void drawLine(Line line, int colorIndex) {
        svg.format("<polyline class='color%d' points='", colorIndex);
        line.points().forEach(point -> svg.format("%.1f,%.1f ", toX(point.x()), toY(point.y())));
        svg.format("'/>");
    }

    private void drawText(double x, double y, String anchor, String text) {
        svg.format("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, escapeText(text));
    }

    private void drawVerticalText(double x, double y, String anchor, String text) {
        svg.format("<g transform='rotate(-90 %.1f %.1f)'>", x, y);
        drawText(x, y, anchor, text);
        svg.format("</g>");
    }

    private double toX(double value) {
        return LEFT + xAxis.getFraction(value) * (RIGHT - LEFT);
    }

    private double toY(double value) {
        return BOTTOM - yAxis.getFraction(value) * (BOTTOM - TOP);
    }
}
