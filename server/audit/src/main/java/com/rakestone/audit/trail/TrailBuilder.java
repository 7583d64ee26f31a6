package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayListener;
import com.rakestone.audit.trail.TrailRecord.Category;
import com.rakestone.engine.CommandFrames;
import com.rakestone.engine.EntryFormatter;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.InboundReportEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.protocol.sbe.OuchControlEntryDecoder;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import com.rakestone.protocol.sbe.ScaledReportEntryDecoder;
import com.rakestone.protocol.sbe.SessionControlEntryDecoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.StagePrepareEntryDecoder;
import com.rakestone.protocol.sbe.TickEntryDecoder;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Turns a replay into records, in journal order. */
final class TrailBuilder implements ReplayListener {
    private static final Set<InboundType> RECORDED_MESSAGE_TYPES = EnumSet.of(
            InboundType.LOGON,
            InboundType.LOGOUT,
            InboundType.RESEND_REQUEST,
            InboundType.SEQUENCE_RESET,
            InboundType.MESSAGE_REJECT,
            InboundType.DUPLICATE_ORDER,
            InboundType.UNEXPECTED,
            InboundType.GARBLED);

    final OrderFields orderFields;

    private final Replay replay;
    private final int selectedStrategyId;
    private final Consumer<TrailRecord> consumer;
    private final RequestRecords requests;
    private final EventRecords events;
    private final UnsafeBuffer currentEntry = new UnsafeBuffer();
    private final OuchControlEntryDecoder ouchEntry = new OuchControlEntryDecoder();
    private final SessionControlEntryDecoder controlEntry = new SessionControlEntryDecoder();
    private final InboundMessageEntryDecoder messageEntry = new InboundMessageEntryDecoder();
    private @Nullable VenueReport currentReport;

    /** With a {@code selectedStrategyId}, the other strategies' requests and events are omitted. */
    TrailBuilder(Replay replay, int selectedStrategyId, Consumer<TrailRecord> consumer) {
        this.replay = replay;
        this.selectedStrategyId = selectedStrategyId;
        this.consumer = consumer;
        requests = new RequestRecords(replay);
        events = new EventRecords(replay);
        orderFields = new OrderFields(replay);
    }

    @Override
    public void onEntry(DirectBuffer buffer, int frameOffset) {
        currentEntry.wrap(buffer, frameOffset, Frame.getFrameLength(buffer, frameOffset));
        currentReport = null;
        int type = Frame.getType(buffer, frameOffset);
        if (RequestRecords.isRequest(type)) {
            if (isSelected(requests.decodeStrategyId(buffer, frameOffset))) {
                consumer.accept(orderFields.completeRequest(requests.decodeRequest(buffer, frameOffset)));
            }
        } else if (!isRecordedByItsOutput(type) && !isRoutineSessionEntry(buffer, frameOffset)) {
            String[] nameAndFields =
                    EntryFormatter.formatEntry(buffer, frameOffset).split(" ", 2);
            Category category = nameAndFields[0].startsWith("Stage") ? Category.ADMIN : Category.SYSTEM;
            addTextRecord(category, nameAndFields[0], nameAndFields.length > 1 ? nameAndFields[1] : "");
        }
    }

    @Override
    public void onReport(VenueReport report) {
        currentReport = report;
    }

    @Override
    public void onEvent(int strategyId, Event event) {
        if (isSelected(strategyId)) {
            consumer.accept(orderFields.completeEvent(events.convertEvent(strategyId, event, currentReport), event));
        }
    }

    @Override
    public void onCommandResult(CommandResult result) {

        CommandRecords.convertCommand(replay, currentEntry, result).forEach(consumer);
    }

    @Override
    public void onAlarm(Alarm alarm) {
        addTextRecord(Category.SYSTEM, "ALARM", alarm.kind() + ": " + alarm.detail());
    }

    private void addTextRecord(Category category, String type, String detail) {
        TrailRecord record = new TrailRecord(replay, category, type);
        record.detail = detail;
        consumer.accept(record);
    }

    private boolean isSelected(int strategyId) {
        return selectedStrategyId == TrailFilter.ALL_STRATEGIES || selectedStrategyId == strategyId;
    }

    /** A FIX session's timers and keep-alive messages are omitted, and its reports are recorded by their events. */
    private boolean isRoutineSessionEntry(DirectBuffer buffer, int frameOffset) {
        int type = Frame.getType(buffer, frameOffset);
        return switch (type) {
            case SessionControlEntryDecoder.TEMPLATE_ID ->
                Replay.decodeEntry(controlEntry, buffer, frameOffset).type() == SessionControlType.TIMER;
            case OuchControlEntryDecoder.TEMPLATE_ID ->
                Replay.decodeEntry(ouchEntry, buffer, frameOffset).type() == OuchControlType.TIMER;
            case InboundMessageEntryDecoder.TEMPLATE_ID,
                    InboundReportEntryDecoder.TEMPLATE_ID,
                    ScaledReportEntryDecoder.TEMPLATE_ID ->
                !RECORDED_MESSAGE_TYPES.contains(Replay.decodeEntry(
                                messageEntry, buffer, frameOffset + InboundMessageCodec.getPrefixLength(type))
                        .type());
            default -> false;
        };
    }

    private static boolean isRecordedByItsOutput(int entryType) {
        return entryType == ReportRunEntryDecoder.TEMPLATE_ID
                || entryType == AnswerRunEntryDecoder.TEMPLATE_ID
                || entryType == OuchReportRunEntryDecoder.TEMPLATE_ID
                || entryType == OrderReportEntryDecoder.TEMPLATE_ID
                || entryType == ExecutionReportEntryDecoder.TEMPLATE_ID
                || CommandFrames.isCommand(entryType)
                || entryType == StagePrepareEntryDecoder.TEMPLATE_ID
                || entryType == TickEntryDecoder.TEMPLATE_ID;
    }
}
