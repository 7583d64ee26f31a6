package com.rakestone.fixvenue;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.Session;
import quickfix.SystemTime;
import quickfix.field.MsgType;

/** One session's committed reports. Any thread may add or send them, and they leave in ledger order. */
final class ReportSender {
    private static final int MAX_BODY_LENGTH = 1024;

    private final FieldWriter body = new FieldWriter(MAX_BODY_LENGTH);
    private final Queue<FixReport> reports = new ConcurrentLinkedQueue<>();
    private final Supplier<Session> sessionLookup;
    private final ReportEncoder encoder;
    private @Nullable ReportVariations variations;

    ReportSender(Supplier<Session> sessionLookup, ReportEncoder encoder) {
        this.sessionLookup = sessionLookup;
        this.encoder = encoder;
    }

    synchronized void enableVariations(RandomGenerator random, boolean delaysFills) {
        variations = new ReportVariations(random, delaysFills);
    }

    void addReport(FixReport report) {
        reports.add(report);
    }

    /** Sends the reports with a time up to {@code maxTimeNs}. Without a logon, QuickFIX/J stores them for a resend. */
    synchronized void sendReports(long maxTimeNs) {
        while (!reports.isEmpty() && reports.element().row.getTimeNs() <= maxTimeNs) {
            FixReport report = reports.remove();
            Message message = new Message();
            char type = encoder.encodeReport(report, SystemTime.currentTimeMillis(), body);
            message.getHeader().setChar(MsgType.FIELD, type);
            body.copyFieldsTo(message);
            (variations == null ? List.of(message) : variations.varyReport(report, message, reports))
                    .forEach(sessionLookup.get()::send);
        }
    }

    /** A status follows every report that it reflects. */
    synchronized void sendStatus(Message status) {
        sendReports(Long.MAX_VALUE);
        sessionLookup.get().send(status);
    }
}
