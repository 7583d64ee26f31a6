package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminJson;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueDetails;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Formats an event as one line of JSON. It streams the fields, because a day has millions of events. */
final class EventJson {
    private EventJson() {}

    static String formatEvent(int groupId, Event event) {
        return formatEvent(groupId, event, event.sequence, json -> {});
    }

    /** {@code sequence} replaces the event's own, and {@code suffixWriter} adds the last fields. */
    static String formatEvent(int groupId, Event event, long sequence, Consumer<JsonGenerator> suffixWriter) {
        StringWriter line = new StringWriter();
        try (JsonGenerator json = AdminJson.MAPPER.createGenerator(line)) {
            json.writeStartObject().writeNumberProperty("sequence", sequence);
            writeFixedFields(event, json);
            writeOptionalFields(event, json);
            suffixWriter.accept(json.writeNumberProperty("group", groupId));
            json.writeEndObject();
        }
        return line.toString();
    }

    private static void writeFixedFields(Event event, JsonGenerator json) {
        Scale scale = event.getScale();
        json.writeNumberProperty("journal_index", event.journalIndex)
                .writeNumberProperty("journal_time_ns", event.journalTimeNs)
                .writeStringProperty("type", event.type.name())
                .writeStringProperty("reason", event.reason.name())
                .writeNumberProperty("client_order_id", event.clientOrderId);
        json.writeName("quantity").writeNumber(scale.formatQuantity(event.quantity));
        json.writeName("price").writeNumber(scale.formatPrice(event.price));
        json.writeNumberProperty("execution_id", event.executionId).writeNumberProperty("order_id", event.orderId);
        json.writeName("replace_quantity").writeNumber(scale.formatQuantity(event.replaceQuantity));
        json.writeName("limit_amount").writeNumber(event.formatAmount(event.limitAmount));
        json.writeName("used_amount").writeNumber(event.formatAmount(event.usedAmount));
        json.writeName("requested_amount").writeNumber(event.formatAmount(event.requestedAmount));
        json.writeBooleanProperty("is_notional", event.isNotional).writeNumberProperty("venue_id", event.venueId);
    }

    private static void writeOptionalFields(Event event, JsonGenerator json) {
        if (event.executedOrder != null) {
            json.writeObjectPropertyStart("executed_order")
                    .writeStringProperty("account", event.executedOrder.account())
                    .writeStringProperty("symbol", event.executedOrder.symbol())
                    .writeStringProperty("side", event.executedOrder.side().name())
                    .writeEndObject();
        }
        String cause = event.describeCause();
        if (!cause.isEmpty()) {
            json.writeStringProperty("cause", cause);
        }
        if (event.venueDetails != null) {
            writeVenueDetails(event.venueDetails, json);
        }
        if (event.wallClockNs != 0) {
            json.writeStringProperty(
                    "time", Instant.EPOCH.plusNanos(event.wallClockNs).toString());
        }
        if (event.order != null) {
            writeOrder(event.order, json);
        }
    }

    private static void writeOrder(OrderState order, JsonGenerator json) {
        Scale scale = order.getScale();
        json.writeObjectPropertyStart("order")
                .writeNumberProperty("order_id", order.orderId())
                .writeStringProperty("venue", order.venue())
                .writeStringProperty("account", order.account())
                .writeStringProperty("symbol", order.symbol())
                .writeStringProperty("side", order.side().name())
                .writeStringProperty("time_in_force", order.timeInForce().name());
        json.writeName("quantity").writeNumber(scale.formatQuantity(order.quantity()));
        json.writeName("price").writeNumber(scale.formatPrice(order.price()));
        json.writeName("filled_quantity").writeNumber(scale.formatQuantity(order.filledQuantity()));
        json.writeName("remaining_quantity").writeNumber(scale.formatQuantity(order.getRemainingQuantity()));
        json.writeStringProperty("status", order.status().name()).writeEndObject();
    }

    /** The keys are the column names of the audit export. */
    private static void writeVenueDetails(VenueDetails details, JsonGenerator json) {
        json.writeStringProperty("venue_order_id", details.getOrderId())
                .writeStringProperty("venue_execution_id", details.getExecutionId());
        if (details.getTransactTimeNs() != 0) {
            json.writeStringProperty(
                    "venue_time",
                    Instant.EPOCH.plusNanos(details.getTransactTimeNs()).toString());
        }
        json.writeStringProperty("venue_text", details.getText());
        if (details.hasFillAttributes()) {
            List<String> values = details.getFillAttributes().listValues();
            for (int index = 0; index < values.size(); index++) {
                json.writeStringProperty(FillAttributes.COLUMN_NAMES.get(index), values.get(index));
            }
        }
    }
}
