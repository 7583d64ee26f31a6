package com.rakestone.engine.upgrade;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.DecodedOutput;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.VenueDetails;
import org.jspecify.annotations.Nullable;

/**
 * Passes the frozen engine's output to that of the live one. It omits what is addressed to a connection, because the
 * frozen engine never serves. Both engines have the same layout of an {@link EventRecord}.
 */
final class FrozenOutput
        implements com.rakestone.legacy.v4.engine.api.EngineOutput, com.rakestone.legacy.v4.protocol.EventHistory {
    private final EventHistory history;
    private final EngineOutput output;
    private final Event event = new Event();
    private final long[] outcomeRecord = new long[EventRecord.WORD_COUNT];
    private final byte[] detailBytes = new byte[VenueDetails.MAX_LENGTH];
    private final VenueDetails details = new VenueDetails(detailBytes);
    private final RecordBuffer records;

    FrozenOutput(EventHistory history, EngineOutput output) {
        this.history = history;
        this.output = output;
        records = output.getEventRecords();
    }

    @Override
    public void onEventRecord(long[] words, com.rakestone.legacy.v4.protocol.@Nullable VenueDetails frozenDetails) {
        if (frozenDetails != null) {
            frozenDetails.copyTo(detailBytes, 0);
            output.onVenueDetails(details);
        }
        if (output instanceof DecodedOutput decodedOutput) {
            int strategyId = EventRecord.getStrategyId(words[EventRecord.HEADER]);
            EventRecord.decodeEvent(words, 0, event).venueDetails = frozenDetails == null ? null : details;
            if (event.sequence != 0) {
                history.append(strategyId, event, words[EventRecord.FINGERPRINT]);
            }
            decodedOutput.onEvent(strategyId, event);
        } else {
            int offset = records.claimRecord();
            System.arraycopy(words, 0, records.getWords(), offset, EventRecord.WORD_COUNT);
        }
    }

    @Override
    public void onReferenceDataChanged(com.rakestone.legacy.v4.engine.api.ReferenceSnapshot referenceData) {
        output.onReferenceDataChanged(FrozenValues.convert(referenceData, ReferenceSnapshot.class));
    }

    @Override
    public void onCommandResult(com.rakestone.legacy.v4.engine.api.CommandResult result) {
        output.onCommandResult(FrozenValues.convert(result, CommandResult.class));
    }

    @Override
    public void onAlarm(com.rakestone.legacy.v4.engine.api.Alarm alarm) {
        output.onAlarm(FrozenValues.convert(alarm, Alarm.class));
    }

    @Override
    public long findOutcome(int strategyId, long clientOrderId, com.rakestone.legacy.v4.protocol.Event outcome) {
        long fingerprint = history.findOutcome(strategyId, clientOrderId, event);
        if (fingerprint != EventHistory.NOT_FOUND) {
            EventRecord.encodeEvent(strategyId, event, fingerprint, outcomeRecord, 0);
            com.rakestone.legacy.v4.protocol.EventRecord.decodeEvent(outcomeRecord, 0, outcome);
        }
        return fingerprint;
    }

    @Override
    public void retainDay() {
        history.retainDay();
    }

    @Override
    public void startDay(int tradingDay) {
        history.startDay(tradingDay);
    }
}
