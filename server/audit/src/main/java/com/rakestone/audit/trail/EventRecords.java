package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.jspecify.annotations.Nullable;

/** Converts events into records, and adds the fields that only the venue's report has. */
final class EventRecords {
    private final Replay replay;

    EventRecords(Replay replay) {
        this.replay = replay;
    }

    /** {@code report} is the one being applied, if any. */
    TrailRecord convertEvent(int strategyId, Event event, @Nullable VenueReport report) {
        TrailRecord record = copyFields(strategyId, event);
        // A report can also fire timers, whose events have other types.
        if (report == null || report.getType() != event.type) {
            return record;
        }
        ReferenceSnapshot referenceData = replay.getReferenceData();
        record.venue = VenueNames.findBySessionId(referenceData, report.sessionId);
        record.origClientOrderId = report.orderId;
        InboundMessage message = report.message;
        if (message != null) {
            record.venueOrderId = message.venueOrderId.toString();
            record.venueExecutionId = message.venueExecutionId.toString();
            record.venueText = message.text.toString();
            record.fillAttributes = report.isExecution ? message.getFillAttributes() : FillAttributes.NONE;
            record.venueTimeNs = message.transactTimeNs;
        } else if (event.venueDetails != null) {
            record.venueOrderId = event.venueDetails.getOrderId();
            record.venueText = event.venueDetails.getText();
            record.venueTimeNs = event.venueDetails.getTransactTimeNs();
        }
        if (report.isExecution) {
            record.account = report.getAccount(referenceData.accounts());
            record.symbol = report.getSymbol(referenceData.symbols());
            record.side = report.getSide().name();
            record.clientOrderId = report.clientOrderId;
            if (event.reason == Reason.PREVIOUS_DAY) {
                record.orderDay = report.tradingDay;
                record.detail = "order of trading day " + record.orderDay;
            }
        }
        return record;
    }

    private TrailRecord copyFields(int strategyId, Event event) {
        TrailRecord record = new TrailRecord(replay, TrailRecord.Category.EVENT, event.type.name());
        record.strategyId = strategyId;
        record.sequence = event.sequence;
        record.clientOrderId = event.clientOrderId;
        record.quantity = event.quantity;
        record.price = event.price;
        record.scale = event.type == EventType.ACKED && event.getOrderKey() != OrderKeys.NONE
                ? replay.getReferenceData().catalog().getScale(OrderKeys.getSymbolId(event.getOrderKey()))
                : event.getScale();
        record.executionId = event.executionId;
        record.reason = event.reason == Reason.NONE ? "" : event.reason.name();
        record.limitAmount = event.limitAmount;
        record.usedAmount = event.usedAmount;
        record.requestedAmount = event.requestedAmount;
        record.amountDecimals = event.getAmountDecimals();
        if (event.venueId != 0) {
            record.venue = VenueNames.findByVenueId(replay.getReferenceData(), event.venueId);
        }
        if (event.journalIndex != replay.getIndex()) {
            record.detail = "repeats the outcome at index " + event.journalIndex;
        }
        return record;
    }
}
