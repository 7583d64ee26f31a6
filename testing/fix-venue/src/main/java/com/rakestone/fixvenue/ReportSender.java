package com.rakestone.fixvenue;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import quickfix.Session;

/** One session's committed reports. Any thread may add or send them, and they leave in ledger order. */
final class ReportSender {
    private final Queue<FixReport> reports = new ConcurrentLinkedQueue<>();
    private final Supplier<Session> sessionLookup;
    private final ReportEncoder encoder;

    ReportSender(Supplier<Session> sessionLookup, ReportEncoder encoder) {
        this.sessionLookup = sessionLookup;
        this.encoder = encoder;
    }

    void addReport(FixReport report) {
        reports.add(report);
    }

    /** Sends the reports with a time up to {@code maxTimeNs}. Without a logon, QuickFIX/J stores them for a resend. */
    synchronized void sendReports(long maxTimeNs) {
        while (!reports.isEmpty() && reports.element().row().getTimeNs() <= maxTimeNs) {
            sessionLookup.get().send(encoder.encodeReport(reports.remove()));
        }
    }
}
