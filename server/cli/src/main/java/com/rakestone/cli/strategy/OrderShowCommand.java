package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminJson;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.StateImage;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.InvalidInputException;
import com.rakestone.gateway.lookup.OrderEventSearch;
import com.rakestone.protocol.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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
        if (clientOrderId < 1) {
            throw new InvalidInputException("--id " + clientOrderId + " must be positive");
        }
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
        OrderPrinter printer = new OrderPrinter(route);
        long orderId;
        try {
            replayEvents(buildOptions(List.of(route)).selectOrder(clientOrderId), printer, client -> {});
            orderId = printer.orderId == 0 ? clientOrderId : printer.orderId;
        } catch (ClientTerminatedException termination) {
            if (termination.getReason() != TerminationReason.UNSUPPORTED_VERSION) {
                throw termination;
            }
            orderId = printReplayedEvents(route);
        }
        printer.getImage().findOpenOrder(orderId).ifPresent(this::printOpenOrder);
    }

    /** During a long search it fetches the state image too, which is then no older than the events. */
    private final class OrderPrinter implements ClientListener {
        /** The order's first ID, which its first event has. */
        long orderId;

        private final GroupRoute route;
        private @Nullable CompletableFuture<RecordingListener> earlyImage;

        OrderPrinter(GroupRoute route) {
            this.route = route;
        }

        @Override
        public void onEvent(int groupId, Event event) {
            if (orderId == 0) {
                orderId = event.orderId == 0 ? OrderEventSearch.getRequestId(event) : event.orderId;
            }
            hasEvent = true;
            printEvent(groupId, event);
        }

        @Override
        public void onSearchProgress(int groupId, long eventCount) {
            if (earlyImage == null) {
                earlyImage = CompletableFuture.supplyAsync(() -> fetchImage(route));
            }
        }

        /** After a failure of the early fetch, the second attempt reports it. */
        RecordingListener getImage() {
            return earlyImage == null
                    ? fetchImage(route)
                    : earlyImage
                            .handle((image, failure) -> Optional.ofNullable(image))
                            .join()
                            .orElseGet(() -> fetchImage(route));
        }
    }

    /** A gateway before release 0.5.0 cannot select an order. Returns the order's first ID. */
    private long printReplayedEvents(GroupRoute route) {
        long orderId = findAmendments(route, event -> event.clientOrderId == clientOrderId).stream()
                .map(event -> event.orderId)
                .findFirst()
                .orElse(clientOrderId);
        Set<Long> ids = new HashSet<>(Set.of(orderId));
        findAmendments(route, event -> event.orderId == orderId).forEach(event -> ids.add(event.clientOrderId));
        replayDay(buildOptions(List.of(route)), event -> {
            if (ids.contains(OrderEventSearch.getRequestId(event))) {
                hasEvent = true;
                printEvent(route.groupId(), event);
            }
        });
        return orderId;
    }

    /**
     * Returns the events that link a cancel or replace to its order. It replays the day again instead of keeping its
     * events, which may not fit the heap.
     */
    private List<Event> findAmendments(GroupRoute route, Predicate<Event> filter) {
        List<Event> amendments = new ArrayList<>();
        Consumer<Event> collector = event -> {
            if (event.orderId != 0 && filter.test(event)) {
                amendments.add(event.copy());
            }
        };
        try {
            replayDay(buildOptions(List.of(route)).observeOrders(), collector);
        } catch (ClientTerminatedException termination) {
            if (termination.getReason() != TerminationReason.PROTOCOL_ERROR) {
                throw termination;
            }
            // Before version 3, only REPLACED names its order.
            replayDay(buildOptions(List.of(route)), collector);
        }
        return amendments;
    }

    private void replayDay(ClientOptions.Builder options, Consumer<Event> consumer) {
        replayEvents(options.replayFromStartOfDay(), (groupId, event) -> consumer.accept(event), client -> {});
    }

    private RecordingListener fetchImage(GroupRoute route) {
        RecordingListener listener = new RecordingListener((groupId, event) -> {});
        try (GatewayClient client = GatewayClient.connect(
                buildOptions(List.of(route)).observer(true).build(), listener)) {
            awaitReady(client);
            return listener;
        }
    }

    private void printOpenOrder(StateImage.OpenOrder order) {
        ObjectNode fields = AdminJson.MAPPER
                .<ObjectNode>valueToTree(order)
                .put("quantity", order.getScale().toQuantityDecimal(order.quantity()))
                .put("filled_quantity", order.getScale().toQuantityDecimal(order.filledQuantity()))
                .put("price", order.getScale().toPriceDecimal(order.price()));
        fields.remove("instructions");
        order.instructions().formatFields().forEach(fields::put);
        if (isJson) {
            getOutput().println(fields.put("type", "OPEN"));
        } else {
            getOutput()
                    .println(fields.propertyStream()
                            .map(field -> field.getKey() + "="
                                    + (field.getValue().isNumber()
                                            ? field.getValue().decimalValue().toPlainString()
                                            : field.getValue().asString()))
                            .collect(Collectors.joining(" ", "OPEN ", "")));
        }
    }
}
