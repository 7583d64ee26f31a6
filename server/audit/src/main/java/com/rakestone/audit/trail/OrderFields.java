package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds an order's venue, account, symbol and side to the records whose entry or event has only an ID. */
final class OrderFields {
    /** A request can wait in the engine for its answer, and one of a superseded logon gets none. */
    private static final int MAX_UNANSWERED_COUNT = 1 << 17;

    private record RequestKey(int tradingDay, int strategyId, long clientOrderId) {
        static RequestKey of(TrailRecord record) {
            return new RequestKey(record.tradingDay, record.strategyId, record.clientOrderId);
        }
    }

    private final Replay replay;
    private final Map<RequestKey, TrailRecord> unansweredRequests = new LinkedHashMap<>();

    OrderFields(Replay replay) {
        this.replay = replay;
    }

    TrailRecord completeRequest(TrailRecord request) {
        copyFromOrder(request, request.origClientOrderId);
        addUnansweredRequest(request);
        return request;
    }

    void addUnansweredRequest(TrailRecord request) {
        unansweredRequests.put(RequestKey.of(request), request);
        if (unansweredRequests.size() > MAX_UNANSWERED_COUNT) {
            unansweredRequests.remove(unansweredRequests.keySet().iterator().next());
        }
    }

    List<TrailRecord> listUnansweredRequests() {
        return List.copyOf(unansweredRequests.values());
    }

    TrailRecord completeEvent(TrailRecord record, Event event) {
        if (event.isOutcome() || event.type == EventType.ID_CONFLICT) {
            TrailRecord request = unansweredRequests.remove(RequestKey.of(record));
            if (request != null) {
                record.answersAdmission = request.isAdmission();
                record.venue = request.venue;
                record.account = request.account;
                record.symbol = request.symbol;
                record.side = request.side;
            }
        } else if (record.side.isEmpty()) {
            copyFromOrder(record, record.origClientOrderId != 0 ? record.origClientOrderId : record.clientOrderId);
        }
        return record;
    }

    private void copyFromOrder(TrailRecord record, long clientOrderId) {
        if (clientOrderId <= 0) {
            return;
        }
        replay.getEngine().findOrder(record.strategyId, clientOrderId).ifPresent(order -> {
            record.venue = VenueNames.findByVenueId(replay.getReferenceData(), order.venueId());
            record.account = order.account();
            record.symbol = order.symbol();
            record.side = order.side().name();
        });
    }
}
