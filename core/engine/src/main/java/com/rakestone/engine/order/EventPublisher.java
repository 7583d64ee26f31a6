package com.rakestone.engine.order;

import com.rakestone.engine.api.DecodedOutput;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.AnswerRunReader;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.ExecutionOrigins;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.jspecify.annotations.Nullable;

/** Sequences strategy events and appends them to {@link EngineOutput#getEventRecords}. */
public final class EventPublisher {
    public static final int NO_REASON = Reason.NONE.value();

    private final StrategyTable strategies;

    private final EntryContext context;
    private final EventHistory history;
    private final EngineOutput output;
    private final RecordBuffer records;
    private final @Nullable DecodedOutput decodedOutput;
    private final Event decodedEvent = new Event();
    private final byte[] detailBytes = new byte[VenueDetails.MAX_LENGTH];
    private final VenueDetails venueDetails = new VenueDetails(detailBytes);

    /** One instance per type code, so that {@link Event#reset} rarely stores a reference. */
    private final Event[] reusedEvents = new Event[1 << Byte.SIZE];

    /** The type of the event that gets {@link #venueDetails}; 0 for none. */
    private int reportTypeCode;

    EventPublisher(StrategyTable strategies, EntryContext context, EventHistory history, EngineOutput output) {

        this.context = context;
        this.history = history;
        this.strategies = strategies;

        this.output = output;
        records = output.getEventRecords();
        decodedOutput = output instanceof DecodedOutput decoded ? decoded : null;
        for (EventType type : EventType.values()) {
            reusedEvents[type.value()] = new Event();
        }
    }

    public EventHistory getHistory() {
        return history;
    }

    /** Returns an event to fill in and publish. It is valid until the next call. */
    public Event prepareEvent(EventType type, long clientOrderId, Reason reason) {
        return reusedEvents[type.value()].reset(type, clientOrderId, reason);
    }

    /** Gives the next event of {@code type} the venue's values that the caller sets in the result, until {@link #discardVenueDetails}. */
    public VenueDetails attachVenueDetails(EventType type) {
        reportTypeCode = type.value();
        return venueDetails.wrap(detailBytes, 0);
    }

    /** As {@link #attachVenueDetails}, with the values of the reader's current record. */
    public void attachRecordDetails(int typeCode, AnswerRunReader record) {
        reportTypeCode = typeCode;
        record.wrapDetails(venueDetails);
    }

    /** As {@link #attachVenueDetails}, with the valid encoding at {@code offset}. */
    public void attachEncodedDetails(int typeCode, byte[] bytes, int offset) {
        reportTypeCode = typeCode;
        venueDetails.wrap(bytes, offset);
    }

    /** Must end a message's entry: its report may have published no event, and no snapshot has the details. */
    public void discardVenueDetails() {
        reportTypeCode = 0;
    }

    /** Lets a search of the event history find the strategy's next event by the first ID of its order. */
    public void indexNextEvent(int strategyId, int orderDay, long orderId) {
        history.indexEvent(strategyId, strategies.get(strategyId, StrategyTable.LAST_SEQUENCE) + 1, orderDay, orderId);
    }

    /** Precedes an execution's event. See {@link ExecutionOrigins}. */
    public void publishOrigin(int strategyId, int venueId, int tradingDay, long orderId) {
        if (strategies.isSet(strategyId, StrategyTable.HAS_NOTES)) {
            long header = EventRecord.createHeader(strategyId, EventType.NOTE.value(), NO_REASON);
            publishRecord(header, 0, orderId, ExecutionOrigins.packPrice(venueId, tradingDay), 0, 0);
        }
    }

    /** Publishes a sequenced event on the order path. The parameters are the words of its {@link EventRecord}. */
    public void publishRecord(
            long header, long clientOrderId, long firstValue, long secondValue, long thirdValue, long fingerprint) {
        long[] strategyWords = strategies.getWords();
        long strategy = strategies.getOffset(EventRecord.getStrategyId(header));
        long sequence = StrategyTable.LAST_SEQUENCE.get(strategyWords, strategy) + 1;
        StrategyTable.LAST_SEQUENCE.setWord(strategyWords, strategy, sequence);
        boolean hasVenueDetails = EventRecord.getTypeCode(header) == reportTypeCode;
        if (hasVenueDetails) {
            reportTypeCode = 0;
            output.onVenueDetails(venueDetails);
        }
        int offset = records.claimRecord();
        long[] words = records.getWords();
        words[offset + EventRecord.HEADER] = header;
        words[offset + EventRecord.SEQUENCE] = sequence;
        words[offset + EventRecord.JOURNAL_INDEX] = context.index;
        words[offset + EventRecord.JOURNAL_TIME_NS] = context.journalTimeNs;
        words[offset + EventRecord.CLIENT_ORDER_ID] = clientOrderId;
        words[offset + EventRecord.FIRST_VALUE] = firstValue;
        words[offset + EventRecord.SECOND_VALUE] = secondValue;
        words[offset + EventRecord.THIRD_VALUE] = thirdValue;
        words[offset + EventRecord.FINGERPRINT] = fingerprint;
        completeRecord(words, offset, hasVenueDetails);
    }

    public void publishEvent(int strategyId, Event event) {
        publishEvent(strategyId, event, event.getOrderKey());
    }

    /** {@code fingerprint} identifies the request of an outcome. */
    public void publishEvent(int strategyId, Event event, long fingerprint) {
        publishRecord(
                EventRecord.createHeader(strategyId, event),
                event.clientOrderId,
                EventRecord.getFirstValue(event),
                EventRecord.getSecondValue(event),
                EventRecord.getThirdValue(event),
                fingerprint);
    }

    /** Answers a request that gets no outcome of its own. */
    public void publishUnsequenced(int strategyId, Event event) {
        event.journalIndex = context.index;
        event.journalTimeNs = context.journalTimeNs;
        repeatOutcome(strategyId, event);
    }

    /** Answers a retry. The outcome keeps its original journal index and time. */
    public void repeatOutcome(int strategyId, Event outcome) {
        outcome.sequence = 0;
        int offset = records.claimRecord();
        EventRecord.encodeEvent(strategyId, outcome, EventHistory.NOT_FOUND, records.getWords(), offset);
        completeRecord(records.getWords(), offset, false);
    }

    private void completeRecord(long[] words, int offset, boolean hasVenueDetails) {
        if (decodedOutput != null) {
            deliverRecord(decodedOutput, words, offset, hasVenueDetails);
        }
    }

    private void deliverRecord(DecodedOutput receiver, long[] words, int offset, boolean hasVenueDetails) {
        int strategyId = EventRecord.getStrategyId(words[offset + EventRecord.HEADER]);
        Event event = EventRecord.decodeEvent(words, offset, decodedEvent);
        event.venueDetails = hasVenueDetails ? venueDetails : null;
        if (event.sequence != 0) {
            history.append(strategyId, event, words[offset + EventRecord.FINGERPRINT]);
        }
        records.removeWords(EventRecord.WORD_COUNT);
        receiver.onEvent(strategyId, event);
    }
}
