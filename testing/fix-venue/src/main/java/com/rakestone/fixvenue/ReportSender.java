package com.rakestone.fixvenue;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import quickfix.Session;
import quickfix.SessionID;

/** One session's committed reports. Any thread may add or send them, and they leave in ledger order. */
final class ReportSender {
    private final Queue<FixReport> reports = new ConcurrentLinkedQueue<>();
    private final SessionID sessionId;
    private final ReportEncoder encoder;

    ReportSender(SessionID sessionId, ReportEncoder encoder) {
        this.sessionId = sessionId;
        this.encoder = encoder;
    }

    void addReport(FixReport report) {
        reports.add(report);
    }

    /** Sends the reports with a time up to {@code maxTimeNs}. Without a logon, QuickFIX/J stores them for a resend. */
    synchronized void sendReports(long maxTimeNs) {
        while (!reports.isEmpty() && reports.element().row().getTimeNs() <= maxTimeNs) {
            Objects.requireNonNull(Session.lookupSession(sessionId)).send(encoder.encodeReport(reports.remove()));
        }
    }
}
