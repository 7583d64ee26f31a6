package com.rakestone.legacy.v4.engine.order;

import com.rakestone.legacy.v4.engine.api.EngineOutput;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.StrategyTable;
import com.rakestone.legacy.v4.engine.table.Hashes;
import com.rakestone.legacy.v4.protocol.Event;
import com.rakestone.legacy.v4.protocol.EventHistory;
import com.rakestone.legacy.v4.protocol.EventRecord;
import com.rakestone.legacy.v4.protocol.InboundMessage;
import com.rakestone.legacy.v4.protocol.Rule;
import com.rakestone.legacy.v4.protocol.VenueDetails;
import com.rakestone.legacy.v4.protocol.sbe.EventType;
import com.rakestone.legacy.v4.protocol.sbe.Reason;

/** Sequences strategy events and passes them to {@link EngineOutput#onEventRecord}. */
public final class EventPublisher {
    public static final int NO_REASON = Reason.NONE.value();

    private final StrategyTable strategies;
    private final GroupTable group;
    private final EntryContext context;
    private final EventHistory history;
    private final EngineOutput output;
    private final long[] words = new long[EventRecord.WORD_COUNT];
    private final VenueDetails venueDetails = new VenueDetails();

    /** One instance per type code, so that {@link Event#reset} rarely stores a reference. */
    private final Event[] reusedEvents = new Event[1 << Byte.SIZE];

    /** The type of the event that gets {@link #venueDetails}; 0 for none. */
    private int reportTypeCode;

    EventPublisher(
            StrategyTable strategies,
            GroupTable group,
            EntryContext context,
            EventHistory history,
            EngineOutput output) {
        this.context = context;
        this.history = history;
        this.strategies = strategies;
        this.group = group;
        this.output = output;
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

    /** Gives the next event of {@code type} the venue's values in {@code message}, until {@link #discardVenueDetails}. */
    public void attachVenueDetails(EventType type, InboundMessage message) {
        reportTypeCode = type.value();
        venueDetails.setValues(message.venueOrderId, message.venueExecutionId, message.transactTimeNs, message.text);
    }

    /** Must end a message's entry: its report may have published no event, and no snapshot has the details. */
    public void discardVenueDetails() {
        reportTypeCode = 0;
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
        }
        words[EventRecord.HEADER] = header;
        words[EventRecord.SEQUENCE] = sequence;
        words[EventRecord.JOURNAL_INDEX] = context.index;
        words[EventRecord.JOURNAL_TIME_NS] = context.journalTimeNs;
        words[EventRecord.CLIENT_ORDER_ID] = clientOrderId;
        words[EventRecord.FIRST_VALUE] = firstValue;
        words[EventRecord.SECOND_VALUE] = secondValue;
        words[EventRecord.THIRD_VALUE] = thirdValue;
        words[EventRecord.FINGERPRINT] = fingerprint;
        completeRecord(hasVenueDetails);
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
        EventRecord.encodeEvent(strategyId, outcome, EventHistory.NOT_FOUND, words, 0);
        completeRecord(false);
    }

    private void completeRecord(boolean hasVenueDetails) {
        if (!group.isActive(Rule.EVENT_STORE_DIGEST)) {
            addToDigest();
        }
        output.onEventRecord(words, hasVenueDetails ? venueDetails : null);
    }

    /** From version 2, the event store hashes the events instead. */
    private void addToDigest() {
        long hash = Hashes.combineHash(group.get(GroupTable.EVENT_HASH), EventRecord.computeHash(words, 0));
        group.set(GroupTable.EVENT_HASH, hash);
        words[EventRecord.HEADER] |= EventRecord.DIGESTED_FLAG;
    }
}
