package com.rakestone.engine;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.AllocationEntryEncoder;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes what an engine emits as lines of words. The golden journals have these lines, so their format is fixed. */
final class Transcript extends RecordingOutput {
    /** Starts a word that a later build may extend, because messages grow by appended fields. */
    static final String BYTES_PREFIX = "bytes=";

    private static final int MAX_ID = 8;

    private final List<String> lines = new ArrayList<>();
    private final long[] lastRequestNumbers = new long[MAX_ID + 1];
    private final long[] lastMessageNumbers = new long[MAX_ID + 1];
    private final long[] nextSlots = new long[MAX_ID + 1];
    private final String[] lastConnectionLines = new String[MAX_ID + 1];
    private final boolean hasFixSessions;

    /** In a file whose name contains "fix", every session that receives a report is a sequenced one. */
    Transcript(String fileName) {
        hasFixSessions = fileName.contains("fix");
    }

    @Override
    public void onEvent(int strategyId, Event event) {
        lines.add(Stream.of(
                        "event",
                        strategyId,
                        event.type,
                        event.reason,
                        event.sequence,
                        event.journalIndex,
                        event.journalTimeNs,
                        event.clientOrderId,
                        event.orderId,
                        event.quantity,
                        event.price,
                        event.executionId,
                        event.limitAmount,
                        event.usedAmount,
                        event.requestedAmount,
                        event.isNotional,
                        event.venueId)
                .map(String::valueOf)
                .collect(Collectors.joining(",")));
    }

    @Override
    public void onAlarm(Alarm alarm) {
        lines.add("alarm " + alarm.kind());
    }

    /** Returns the outputs, venue requests and allocation messages since the last call. */
    List<String> drainLines(Engine engine) {
        logouts.forEach(logout -> lines.add("logout" + describeFields("", logout)));
        logons.forEach(logon -> lines.add("logon" + describeFields("", logon)));
        if (lastResult != null) {
            lines.add("result" + describeFields("", lastResult));
        }
        engine.getSummary().sessions().forEach(session -> addVenueRequests(engine, session.sessionId()));
        engine.getSummary().sessions().stream()
                .filter(session -> hasFixSessions && session.lastReportSequence() > 0)
                .forEach(session -> addSlots(engine, session.sessionId()));
        IntStream.rangeClosed(1, MAX_ID)
                .filter(engine.getAllocationOutbox()::isPeer)
                .forEach(groupId -> addMessages(engine.getAllocationOutbox(), groupId));
        List<String> drained = List.copyOf(lines);
        Stream.of(lines, logons, logouts).forEach(List::clear);
        lastResult = null;
        return drained;
    }

    private void addVenueRequests(Engine engine, int sessionId) {
        VenueQueue queue = engine.getVenueQueue(sessionId);

        long number = lastRequestNumbers[sessionId];
        while ((number = queue.findNextRequestNumber(number)) != VenueQueue.NO_REQUEST) {
            byte[] frame = RequestFrames.encodeRequest(queue, number, referenceData);
            addBytes("request " + sessionId, frame, frame.length);
        }
        lastRequestNumbers[sessionId] = queue.getLastRequestNumber();
    }

    private void addSlots(Engine engine, int sessionId) {
        OutboundQueue queue = engine.getOutboundQueue(sessionId);
        String connectionLine = Stream.of(
                        "connection",
                        sessionId,
                        queue.getPhase(),
                        queue.mayConnect(),
                        queue.getNumberingDay(),
                        queue.getConfirmedSlot(),
                        queue.getResendBeginSlot(),
                        queue.getResendEndSlot())
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        if (!connectionLine.equals(lastConnectionLines[sessionId])) {
            lines.add(connectionLine);
            lastConnectionLines[sessionId] = connectionLine;
        }
        OutboundMessage message = new OutboundMessage();
        long firstSlot = Math.max(nextSlots[sessionId], queue.getConfirmedSlot() + 1);
        for (long slot = firstSlot; slot < queue.getNextSlot(); slot++) {
            queue.copySlot(slot, false, message);
            lines.add("slot," + sessionId + "," + slot + "," + message.getType() + "," + message.getArgument());
        }
        nextSlots[sessionId] = queue.getNextSlot();
    }

    private void addMessages(AllocationOutbox outbox, int groupId) {
        byte[] body = new byte[AllocationEntryEncoder.BLOCK_LENGTH];
        long number = Math.max(lastMessageNumbers[groupId], outbox.getConfirmedNumber(groupId));
        while (number < outbox.getLastNumber(groupId)) {
            outbox.getMessage(groupId, ++number).getBytes(0, body);
            addBytes("message " + groupId, body, body.length);
        }
        lastMessageNumbers[groupId] = number;
    }

    private void addBytes(String label, byte[] bytes, int length) {
        lines.add(label + " " + BYTES_PREFIX + HexFormat.of().formatHex(bytes, 0, length));
    }

    /** Omits each {@code detail}, because a later build may reword a message. */
    private static String describeFields(String path, Object value) {
        StringBuilder words = new StringBuilder();
        if (value instanceof List<?> list) {
            words.append(describeFields(path + ".size", list.size()));
            for (int index = 0; index < list.size(); index++) {
                words.append(describeFields(path + "." + index, list.get(index)));
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                words.append(describeFields(path + "." + component.getName(), readComponent(component, value)));
            }
        } else if (!path.endsWith(".detail")) {
            words.append(" " + path + "=" + value);
        }
        return words.toString();
    }

    private static Object readComponent(RecordComponent component, Object record) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException(cause);
        }
    }
}
