package com.rakestone.peer.orders;

import com.rakestone.peer.orders.MessageFile.Direction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the participants' files after a run, in log order: each request has one answer, which {@link ReferenceModel}
 * confirms; exactly the acknowledged requests reached their venues; and each report reached its strategy once.
 */
final class HistoryChecker {
    private static final int MAX_LISTED_VIOLATIONS = 10;

    private final List<Cursor> inboxes = new ArrayList<>();
    private final List<Cursor> outboxes = new ArrayList<>();
    private final Queue<Event> nextEvents =
            new PriorityQueue<>(Comparator.comparingInt(event -> event.message().logIndex));
    private final ReferenceModel model;
    private final OrderStatistics statistics;
    private final List<String> violations = new ArrayList<>();
    private long violationCount;

    HistoryChecker(Job job, Path directory, OrderStatistics statistics) {
        this.statistics = statistics;
        model = new ReferenceModel(job.accounts());
        for (int index = 0; index < job.countParticipants(); index++) {
            inboxes.add(new Cursor(directory, Direction.INBOX, index));
            outboxes.add(new Cursor(directory, Direction.OUTBOX, index));
        }
        for (int index = 0; index < job.strategyCount(); index++) {
            enqueueNextEvent(index);
        }
    }

    OrderMeasurement checkHistory() {
        for (Event event = nextEvents.poll(); event != null; event = nextEvents.poll()) {
            Message message = event.message();
            if (message.strategyIndex != event.receiverIndex()) {
                addViolation(message + " was received by strategy index " + event.receiverIndex());
            } else if (message.status.isReport()) {
                checkReport(message);
            } else {
                checkAnswer(message);
            }
            model.applyEvent(message);
            enqueueNextEvent(event.receiverIndex());
        }
        Stream.concat(outboxes.stream(), inboxes.stream())
                .filter(cursor -> cursor.countRemaining() > 0)
                .forEach(cursor -> addViolation(
                        cursor.name + " has " + cursor.countRemaining() + " messages without an event at a strategy"));
        return statistics.toMeasurement(violationCount, violations);
    }

    private void checkAnswer(Message answer) {
        readMatchingMessage(outboxes.get(answer.strategyIndex), answer);
        checkStatus(answer, model.computeAnswer(answer));
        statistics.recordAnswer(answer);
        if (answer.status == Status.ACKED) {
            Message arrival = readMatchingMessage(inboxes.get(answer.venueIndex), answer);
            if (arrival != null) {
                statistics.recordArrival(arrival);
            }
        }
    }

    private void checkReport(Message report) {
        Message sent = readMatchingMessage(outboxes.get(report.venueIndex), report);
        if (sent != null) {
            checkStatus(report, sent.status);
            statistics.recordReport(report, sent.receiveTimeNs);
        }
    }

    private void checkStatus(Message event, Status expected) {
        if (event.status != expected) {
            addViolation(event + ": expected " + expected);
        }
    }

    /** Returns null, after adding a violation, unless the next message of {@code cursor} has the request of {@code event}. */
    private @Nullable Message readMatchingMessage(Cursor cursor, Message event) {
        Message message = cursor.readNext();
        if (message == null || !message.hasSameRequest(event)) {
            addViolation(event + " does not match the next message in " + cursor.name + ": " + message);
            return null;
        }
        return message;
    }

    private void enqueueNextEvent(int strategyIndex) {
        Message message = inboxes.get(strategyIndex).readNext();
        if (message != null) {
            nextEvents.add(new Event(strategyIndex, message));
        }
    }

    private void addViolation(String description) {
        if (violationCount++ < MAX_LISTED_VIOLATIONS) {
            violations.add(description);
        }
    }

    private record Event(int receiverIndex, Message message) {}

    private static final class Cursor {
        final String name;
        private final MessageFile file;
        private int readCount;

        Cursor(Path directory, Direction direction, int participantIndex) {
            name = direction + " " + participantIndex;
            file = direction.openFile(directory, participantIndex);
        }

        int countRemaining() {
            return file.getCount() - readCount;
        }

        @Nullable
        Message readNext() {
            return countRemaining() > 0 ? file.readMessage(readCount++, new Message()) : null;
        }
    }
}
