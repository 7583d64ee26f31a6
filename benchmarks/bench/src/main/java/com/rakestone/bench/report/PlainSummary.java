package com.rakestone.bench.report;

import static com.rakestone.bench.report.NumberFormatter.format;

import java.util.StringJoiner;

/** Explains the main results of a run to a reader who does not know the report's terms. */
final class PlainSummary {
    private PlainSummary() {}

    static String formatSummary(ReportData report) {
        TrafficReport traffic = report.traffic();
        StringJoiner lines = new StringJoiner("\n");
        lines.add("%s strategies sent %s requests (orders, replaces and cancels) in %s s."
                .formatted(
                        format(report.generator().strategies()),
                        format(traffic.requests()),
                        format(traffic.durationSeconds())));
        addCount(lines, traffic.acked(), "acknowledged: within the risk limits, and stored on two of three gateways");
        addCount(lines, traffic.countDenied(), "denied: over a limit, invalid, or for an order that had already ended");
        addCount(lines, traffic.retries(), "retries of earlier requests");
        addCount(lines, traffic.unanswered(), "unanswered");
        lines.add("The venues reported %s fills. The median time from a strategy to a venue was %s ms."
                .formatted(
                        format(traffic.fills()),
                        format(traffic.latencyUs().toVenue().p50() / 1e3)));
        for (FaultReport fault : report.faults()) {
            String effect = fault.findMaxWaitMs()
                    .map(waitMs -> "the longest wait of a request was " + format(waitMs) + " ms")
                    .orElse("no request was sent, so no wait was measured");
            lines.add(
                    "After the " + fault.action() + " of " + String.join(", ", fault.gateways()) + ", " + effect + ".");
        }
        return lines.toString();
    }

    private static void addCount(StringJoiner lines, long count, String description) {
        lines.add("%11s %s".formatted(format(count), description));
    }
}
