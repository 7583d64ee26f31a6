package com.rakestone.cli.strategy;

import com.rakestone.cli.Converters;
import com.rakestone.cli.inspect.OrderExplainCommand;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.StateImage;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone order}. */
@Command(
        name = "order",
        description =
                "Trade as a strategy. Except for 'show' and 'explain', this is refused while an instance of it runs.",
        subcommands = {
            OrderSubmitCommand.class,
            OrderCommand.Cancel.class,
            OrderCommand.Replace.class,
            OrderCommand.CancelAll.class,
            OrderShowCommand.class,
            OrderExplainCommand.class
        })
public final class OrderCommand {

    @Command(
            name = "cancel",
            description = {"Cancel an order.", RequestCommand.SUPERSEDE_WARNING})
    static final class Cancel extends AmendCommand {
        @Override
        int sendRequest(GatewayClient client, long clientOrderId) {
            client.cancelOrder(resolveVenue(), clientOrderId, origClientOrderId);
            return 1;
        }

        @Override
        long getReportedId(long clientOrderId) {
            return listener.findOpenOrder(origClientOrderId)
                    .map(StateImage.OpenOrder::clientOrderId)
                    .orElse(origClientOrderId);
        }
    }

    @Command(
            name = "replace",
            description = {"Change an order's quantity and price.", RequestCommand.SUPERSEDE_WARNING})
    static final class Replace extends AmendCommand {
        @Option(
                names = "--quantity",
                required = true,
                paramLabel = "N",
                description = "The new total, including what has filled.")
        long quantity;

        @Option(names = "--price", required = true, paramLabel = "PRICE", converter = Converters.Price.class)
        long price;

        @Override
        int sendRequest(GatewayClient client, long clientOrderId) {
            client.replaceOrder(resolveVenue(), clientOrderId, origClientOrderId, quantity, price);
            return 1;
        }
    }

    @Command(
            name = "cancel-all",
            description = {"Cancel all of the strategy's orders.", RequestCommand.SUPERSEDE_WARNING})
    static final class CancelAll extends RequestCommand {
        @Override
        int sendRequest(GatewayClient client, long clientOrderId) {
            client.cancelAll(clientOrderId);
            return buildRoutes().size();
        }

        @Override
        Optional<String> getVenue() {
            return Optional.empty();
        }
    }
}
