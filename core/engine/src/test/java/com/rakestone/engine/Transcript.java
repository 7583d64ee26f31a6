package com.rakestone.engine;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.legacy.v4.OutputLines;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.AllocationEntryEncoder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes what an engine emits as lines of words. The golden journals have these lines, so their format is fixed. */
final class Transcript extends RecordingOutput {
    private static final int MAX_ID = 32;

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
        lines.add(OutputLines.describeEvent(strategyId, event));
    }

    @Override
    public void onAlarm(Alarm alarm) {
        lines.add("alarm " + alarm.kind());
    }

    /** Returns the outputs, venue requests and allocation messages since the last call. */
    List<String> drainLines(Engine engine) {
        addOutputs();
        engine.getSummary().sessions().forEach(session -> addVenueRequests(engine, session.sessionId()));
        engine.getSummary().sessions().stream()
                .filter(session -> hasFixSessions && session.lastReportSequence() > 0)
                .forEach(session -> addSlots(engine, session.sessionId()));
        IntStream.rangeClosed(1, MAX_ID)
                .filter(engine.getAllocationOutbox()::isPeer)
                .forEach(groupId -> addMessages(engine.getAllocationOutbox(), groupId));
        return takeLines();
    }

    /** Returns only the outputs since the last call. */
    List<String> drainOutputs() {
        addOutputs();
        return takeLines();
    }

    /** A group that has ceased to be a peer keeps its messages, which {@code earlier} has described already. */
    void skipMessagesOf(Transcript earlier) {
        System.arraycopy(earlier.lastMessageNumbers, 0, lastMessageNumbers, 0, lastMessageNumbers.length);
    }

    private void addOutputs() {
        logouts.forEach(logout -> lines.add(OutputLines.describeRecord("logout", logout)));
        logons.forEach(logon -> lines.add(OutputLines.describeRecord("logon", logon)));
        if (lastResult != null) {
            lines.add(OutputLines.describeRecord("result", lastResult));
        }
    }

    private List<String> takeLines() {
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
        lines.add(label + " " + OutputLines.BYTES_PREFIX + HexFormat.of().formatHex(bytes, 0, length));
    }
}
