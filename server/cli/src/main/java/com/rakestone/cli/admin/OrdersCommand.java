package com.rakestone.cli.admin;

import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.client.StateImage;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.SymbolScales;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;

/** {@code rakestone orders}. */
@CommandLine.Command(name = "orders", description = "List open orders.", subcommands = OrdersCommand.ListOpen.class)
public final class OrdersCommand {
    /** The command holds the whole table in memory to align it. */
    private static final int MAX_ORDER_COUNT = 250_000;

    @CommandLine.Command(name = "list", description = "Print the open orders of a scope; by default, of the firm.")
    static final class ListOpen extends AdminCommand {
        @ArgGroup
        ScopeOptions scope = new ScopeOptions();

        ListOpen() {
            super(AdminRole.VIEW);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            HaltTarget target = scope.toTarget(session.configuration());
            long orderCount = session.query(target, new Command.QueryOpenOrders(target)).results().stream()
                    .mapToLong(
                            result -> result.data() instanceof ResultData.OpenOrders orders ? orders.orderCount() : 0)
                    .sum();
            if (orderCount > MAX_ORDER_COUNT) {
                throw new InvalidInputException("the scope has " + orderCount + " open orders, and at most "
                        + MAX_ORDER_COUNT + " can be listed; select an --account, --strategy, --venue or --symbol");
            }
            GroupResults results = session.query(target, new Command.QueryOrders(target));
            Map<Integer, String> venueNames = session.configuration().venues().stream()
                    .collect(Collectors.toMap(VenueConfiguration::id, VenueConfiguration::name));
            Table table = report.addTable(
                    "orders",
                    "group",
                    "strategy",
                    "order_id",
                    "current_id",
                    "venue",
                    "account",
                    "symbol",
                    "side",
                    "quantity",
                    "filled",
                    "price",
                    "cancel_pending");
            SymbolScales scales = session.getScales(results);
            results.forEachData(
                    ResultData.OrderRows.class,
                    (groupId, orders) -> orders.rows().stream()
                            .sorted(Comparator.comparingInt(ResultData.OrderRow::strategyId)
                                    .thenComparingLong(ResultData.OrderRow::orderId))
                            .forEach(order -> table.addRow(
                                    groupId,
                                    order.strategyId(),
                                    order.orderId(),
                                    order.clientOrderId(),
                                    venueNames.getOrDefault(
                                            order.venueId(), StateImage.formatUnknownVenue(order.venueId())),
                                    order.account(),
                                    order.symbol(),
                                    order.side(),
                                    scales.getScale(order.symbol()).toQuantityDecimal(order.quantity()),
                                    scales.getScale(order.symbol()).toQuantityDecimal(order.filledQuantity()),
                                    scales.getScale(order.symbol()).toPriceDecimal(order.price()),
                                    order.isCancelPending())));
            return results.reportFailures(report);
        }
    }
}
