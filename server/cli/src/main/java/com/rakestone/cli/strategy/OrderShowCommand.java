package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminJson;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.StateImage;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.EventType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code rakestone order show}. */
@Command(
        name = "show",
        description = "Print an order's events, and its state if it is open. A running strategy is not disturbed.")
final class OrderShowCommand extends StrategyCommand {
    @Option(
            names = {"--id", "--client-order-id"},
            required = true,
            paramLabel = "ID",
            description = "Any ID that the order has had.")
    long clientOrderId;

    private boolean hasEvent;

    @Override
    int runClient() {
        buildRoutes().forEach(this::printOrder);
        if (!hasEvent) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "strategy " + strategyId + " has not used ID " + clientOrderId + " in this trading day");
        }
        return ExitCodes.DONE;
    }

    /** IDs are unique only within a group, so each group is searched separately. */
    private void printOrder(GroupRoute route) {
        long orderId = findReplaces(route, event -> event.clientOrderId == clientOrderId).stream()
                .map(event -> event.orderId)
                .findFirst()
                .orElse(clientOrderId);
        Set<Long> ids = new HashSet<>(Set.of(orderId));
        findReplaces(route, event -> event.orderId == orderId).forEach(event -> ids.add(event.clientOrderId));
        replayDay(route, event -> {
            if (ids.contains(event.clientOrderId)) {
                hasEvent = true;
                printEvent(route.groupId(), event);
            }
        });
        findOpenOrder(route, orderId).ifPresent(this::printOpenOrder);
    }

    /** Replays the day again instead of keeping its events, which may not fit the heap. */
    private List<Event> findReplaces(GroupRoute route, Predicate<Event> filter) {
        List<Event> replaces = new ArrayList<>();
        replayDay(route, event -> {
            if (event.type == EventType.REPLACED && filter.test(event)) {
                replaces.add(event.copy());
            }
        });
        return replaces;
    }

    private void replayDay(GroupRoute route, Consumer<Event> consumer) {
        replayEvents(
                buildOptions(List.of(route)).replayFromStartOfDay(),
                (groupId, event) -> consumer.accept(event),
                client -> {});
    }

    private Optional<StateImage.OpenOrder> findOpenOrder(GroupRoute route, long orderId) {
        RecordingListener listener = new RecordingListener((groupId, event) -> {});
        try (GatewayClient client = GatewayClient.connect(
                buildOptions(List.of(route)).observer(true).build(), listener)) {
            awaitReady(client);
            return listener.findOpenOrder(orderId);
        }
    }

    private void printOpenOrder(StateImage.OpenOrder order) {
        ObjectNode fields =
                AdminJson.MAPPER.<ObjectNode>valueToTree(order).put("price", Report.toDecimal(order.price()));
        fields.remove("instructions");
        for (OrderInstructions.Field field : OrderInstructions.FIELDS) {
            if (!order.instructions().getText(field).isEmpty()) {
                fields.put(field.getColumnName(), order.instructions().getText(field));
            }
        }
        if (isJson) {
            getOutput().println(fields.put("type", "OPEN"));
        } else {
            getOutput()
                    .println(fields.propertyStream()
                            .map(field ->
                                    field.getKey() + "=" + field.getValue().asString())
                            .collect(Collectors.joining(" ", "OPEN ", "")));
        }
    }
}
